# L73: a promotion writes each message's keywords many times

**Open.** It is what [N1](N1-a-huge-promotion-misses-the-minute.md) left. The promises listed it as a limit, though a server could avoid it.

- **You see:** After a split brain, one huge account takes a minute or more to converge, and its clients wait.
- **When:** Its new mail is full of keywords, which are written several times. 75,000 messages with 15 KB of them each take 50 to 90 s, or 200 s on busy cores.
- **What to do:** [Keep clients on one side](../../docs/runbook/failover.md).
- **Showed:** 75,000 messages with 15 KB of keywords each take 48 to 90 s to converge after a split brain, and their owner waits 36 to 50 s. Without the keywords they take 3.7 s.
- **Cause:** every fact and entry spells its keywords out. With 160 such messages, the two disks write ten times the backlog. So disks that could carry the backlog in the 60 s can miss them.
- **Test:** `TestAPromotionFullOfKeywordsWritesLittleMoreThanItsBacklog`, which is expected to fail. It counts bytes, as the time depends on the machine.

## Tried: storing each list once
[That cure](../large-accounts.md) need not change every reader. [The patch](L73-each-list-once.patch) is a layer under the ledger: a list of over 1 KiB is stored under its hash, with a count of its users,
and records are made whole as they are read. So digests, snapshots and the link stay as they are.

| | written, over the backlog | `twinlab scenario size --of promotion --messages 30000`: safe after |
| --- | --- | --- |
| as it is | 10 | 28.4 s |
| facts' and entries' lists once | 3.8 to 4.0 | |
| and folders' too | **0.73** | 36.9 s |

The times are one run each, on four cores of a machine with a load of about 100. Other work shared those cores, and more of it in the patched run. So they show no gain, and don't prove a loss.

- **Wrong guess:** that facts and entries were all of it. A folder's record lists all its keywords, and is written again in each step. In the test that is a third of the bytes.
- **Why it is not kept:** it passes the test, but it was not shown to shorten the wait, which is the bug. And 1.1.0 would take such records for damage, so it needs disk format 7, and going back would cost every operator a rebuild.
  The patch lacks that format, and tests of damage to a list.
- **Next:** compare the two on quiet cores, with a profile. We suppose that the time goes on decoding and comparing 60 long names each time that a record is touched, which the patch leaves as it is.
