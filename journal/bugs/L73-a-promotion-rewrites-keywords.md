# L73: a promotion writes each message's keywords many times

**Open.** It is what [N1](N1-a-huge-promotion-misses-the-minute.md) left. The promises listed it as a limit, though a server could avoid it.

- **Showed:** 75,000 messages with 15 KB of keywords each take 48 to 90 s to converge after a split brain, and their owner waits 36 to 50 s. Without the keywords they take 3.7 s.
- **Cause:** every fact and entry spells its keywords out. With 160 such messages, the two disks write ten times the backlog. So disks that could carry the backlog in the 60 s can miss them.
- **What a cure needs:** [storing each list once](../large-accounts.md), which changes every record and its recovery.
- **Test:** `TestAPromotionFullOfKeywordsWritesLittleMoreThanItsBacklog`, which is expected to fail. It counts bytes, as the time depends on the machine.
