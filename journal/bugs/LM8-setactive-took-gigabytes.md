# LM8: SETACTIVE commands in an outage took gigabytes at the catch-up

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** with 4 MB of scripts, a thousand commands took the sender to 12 GiB.
- **Cause:** each of those lines took all scripts along, and the window counted it as one change.
- **Fix:** [a line crosses as it was](../lines-as-they-were.md). A backlog has at most 8 MiB of long scripts, and all go along at most once, and the window counts bytes too.
- **Cost:** an account has about 8 MB of scripts, replies or keywords in flight on a short link.
- **Test:** `TestABacklogBringsOnlySoManyLongScripts`, `TestTheWindowBoundsTheBytesInFlight`.
