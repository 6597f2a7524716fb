# BK1: a restored pair had deleted mail again, from the side whose copy was older

**Partly fixed.**

- **Found by:** an independent test of backups.
- **Showed:** the follower couldn't reach side b for a while. After a restore of both, a draft, a folder and a purged message were back.
- **Cause:** each side took its own last point. The later one had forgotten its deletions, so the earlier handed that mail over as new.
- **Fix:** if the peer's later point lacks some of this side's mail, and [has heard all of its changes](../choosing-a-point.md), only the account files are written, and the peer refills the side. The exit code is 0, as the pair is then whole.
- **Cost:** the older side's restore reads both sides' metadata. On a busy pair it will often be refilled over the link, and not from the copy.
- **Test:** `TestTheOlderSidesCopyRevivesNothing`, beside `TestTheOlderSidesCopyIsUsedIfItHasMailOfItsOwn`.
- **Left:** a point with any change that the later one lacks is used, so that nothing is lost, and can still revive mail. So can two ordinary backups of different ages. An empty folder can come back if no mail was deleted.
