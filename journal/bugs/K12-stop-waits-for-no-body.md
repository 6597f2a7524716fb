# K12: A planned stop waited for no body, so new mail was hidden and renumbered

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** SIGTERM just after a 20 MiB delivery: the peer listed the message, hid it, and later gave it a new UID.
- **Cause:** The stop waited half a second, for rounds only.
- **Fix:** A linked side that had caught up waits until nothing is on its disk only. In a catch-up it has the peer fetch just the bodies that came since the link, so a backlog doesn't hold it up. It logs what it leaves.
- **Cost:** A stop can take 15 s longer. What needs more than that is left, and logged. One new call on the link.
- **Test:** Two tests marked `Bug K12` in `test/stories`; the guard Z6.
- **Attack:** two ways to hidden mail, both fixed. A body that was crossing when the link was reset counted as backlog; those of the last 30 s before a link are now handed over too. And a flush that waited for room cut the hand-over short after 2 s. A flood, and a slow, hung, frozen or full peer held: each stop ended within 15 s, and logged what it left. Of two sides that are stopped at once, one may leave mail behind, and logs that.
