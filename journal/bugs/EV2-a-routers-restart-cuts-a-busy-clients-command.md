# EV2: a router that stops goes on passing a busy client's commands, and then cuts one

**Open.** Rank 3. It is what PB12's fix has left. No fix has been tried.

- **You see:** A session is cut in a command at the end of a router's drain. An APPEND may be saved with no answer, and so be made twice.
- **When:** The client is near the router, and sends one command after another.
- **What to do:** Restart no router during a migration.
- **Found by:** [an independent test of the later fixes](../checks/later-fixes-to-waits-and-forwards-tried.md), on real processes.
- **Cause:** `leave` (internal/frontend/proxy/session.go) looks every 20 ms for a moment at which the server has spoken last. For such a client that lasts 0.1 ms.
- **A lead:** once a session is leaving, end its input in `sink.Write`, when the server writes anything but a prompt.
- **Test:** its script in test/known, which is expected to fail.
