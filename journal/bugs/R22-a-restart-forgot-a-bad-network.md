# R22: a side that restarted forgot the bad network, and joined for 2 s

**Partly fixed.** Rank 2. Sides that restart at once still forget it. A hidden message then gets a third UID though all clients are on one side (D60). In test/known, `R22-sides-that-restart-together-forget-a-bad-network.py` shows that.

- **You see:** Clients fetch a few messages once more.
- **When:** Both sides restart together on a bad network.
- **What to do:** Restart one side at a time.
- **Found by:** [the attack on copy-only links](../checks/attack-copy-only-links.md).
- **Showed:** with clients on both sides, a message got a third UID.
- **Cause:** a side knows only of the loss of its own packets, and only in memory. The peer dropped what it had been told with the link.
- **Fix:** the peer goes on wishing for a copy-only link until one has lasted 5 s, or for 10 minutes without one. It stops at once if the other side abandons the link, as that does when the network has recovered.
- **Test:** `TestASideRemembersThatItsPeerFoundTheNetworkBad`.
- **Left:** if both sides are down at once, nobody remembers. If the network is repaired during the restart, the sides link 5 s later than they could.
- **A cure for what is left** was [weighed later](../cures-that-cost-more.md), and not kept.
