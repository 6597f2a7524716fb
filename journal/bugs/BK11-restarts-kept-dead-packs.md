# BK11: frequent restarts kept erased mail in the off-site copy for good

**Fixed.**

- **Found by:** an independent test of the off-site copy.
- **Showed:** with a restart every quarter of `--keep`, a pack with one live message was never rewritten.
- **Cause:** live bytes were counted only in a base that age had brought about, and each restart makes a new base.
- **Fix:** they are counted in every base.
- **Cost:** the follower's memory for that count is needed after a side's restart too.
- **Test:** `TestTheBaseAfterARestartRewritesAPackThatIsMostlyDead`.
- **Left:** a follower that restarts forgets what it had yet to rewrite, until the next base.
