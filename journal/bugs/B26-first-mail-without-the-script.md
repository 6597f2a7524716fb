# B26: a side that started on an old disk took its first mail without the user's script

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** in a fleet, beside a healthy peer, mail that came in the 0.2 s before the first link went to INBOX, and was neither filed nor redirected (D26). A lone pair was spared only because its accounts wait for the peer.
- **Cause:** a delivery gave the peer its second to bring the scripts only if there was a link, so a side that had yet to try for one passed for one that is apart.
- **Fix:** it also does so before the first link, in the first lease after a start.
- **Cost:** with `sieve.listen`, a side whose disk is not known to be current, and whose peer is down, answers the deliveries of its first 2 s a second later.
- **Test:** `TestAnOldDiskThatHasJustStartedWaitsForTheScripts` (`internal/node`).
