# FH14: a drain wiped a kept seed, which had the only copy of the pair's mail

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** its side got `may_wipe`, and the agent deleted the seed with it.
- **Cause:** the receipt was only about the data folder's live mail.
- **Fix:** a machine that keeps a seed says to keep its disk, until that is deleted or `side discard` is run.
- **Left:** `unlisted/` is no reason to keep a disk. The operator was told of it on acknowledging that loss.
- **Test:** `TestAMachineThatKeepsASeedMayNotBeWiped`. The script that first showed it often stopped in its set-up: it ran `resume` before the side had started, and ignored the failure. A copy repeats that command.
