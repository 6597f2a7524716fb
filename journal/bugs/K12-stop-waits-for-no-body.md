# K12: A planned stop waited for no body, so new mail was hidden and renumbered

**Fixed.**

- **Showed:** SIGTERM just after a 20 MiB delivery: the peer listed the message, hid it, and later gave it a new UID.
- **Cause:** The stop waited half a second, for rounds only.
- **Fix:** A linked side that had caught up waits until nothing is on its disk only. In a catch-up it has the peer fetch just the bodies that came since the link, so a backlog doesn't hold it up. It logs what it leaves.
- **Cost:** A stop can take 15 s longer. What needs more than that is left, and logged. One new call on the link.
- **Test:** Two `TestBugK12...` in internal/server/node; the guard Z6.
