# O9: both right disks were emptied after both sides had run on older copies

**Partly fixed.**

- **Showed:** mail that was on both right disks was on neither, and no loss was known.
- **Cause:** as [O1](O1-source-lost-in-a-rebuild.md): the salvaged pair passed for sound.
- **Fix:** the right disks are late, and hand over all their mail. A disk from before a gap no longer makes the pair that went on without it count as old, so UIDVALIDITY does not change a second time. If one of the copies came with its witness it passes for sound, and no gap is seen. So the pair also remembers how far each lost disk was known to have got, and a disk that knows of more is not emptied.
- **Cost:** as O1.
- **Test:** `TestBugO9RightDisksThatFollowOlderCopiesKeepTheirMail`, `gap_test.go` (`node`), and the simulator.
- **Deleted mail:** the older copy brings back what was deleted since, and the right disk has pruned those tombstones. Now the copy leaves a note of what each account had heard, which its messages name (`merge/crossing.go`).
  A late disk that has heard all of that once had them, so it deletes again those that it lacks, unless a client has moved them since. That costs a note for each account and some 12 bytes for each message that crosses a gap, and nothing in ordinary work.
  It has new tags in a message (55), an account's head (55, 56) and the disk's record (55), and a new kind of note. Mail that `loss acknowledge` had deleted counts as deleted too. So, by reading, does an original that was left out for a copy which was then lost (the remainder of E2).
  Tests: `TestBugO9MailThatOnlyTheRightDisks...`, `...ALaterBackup...`, and `crossing_test.go` (`node`, `merge`). The simulator's judge would see a wrong deletion, but does not demand the right ones.
- **Left:** that mail is shown until a right disk comes, as nobody else knows. It stays wherever the proof might not hold: either disk was damaged, resumed, half rebuilt or salvaged before, the right one knew of a gap, the account has moved between pairs,
  or the copy had changes that the right disk never heard of, other than those since it was put in. It stays too if the right disk is in a replaced machine (`TestBugO9MailThatOnlyAReplacedMachine...`, expected to fail).
- **Not taken:** for a replaced machine, the pair would have to delete what that machine did *not* offer, so one lost line would destroy mail. And a restored side that waited for `resume` beside an empty one would stop restore.md's own steps for two lost disks, and not help two older copies.
- **Attack:** a right disk was still emptied, and its mail lost, if the pair had gone on from a snapshot that passed for sound and had then replaced that disk too, or had a real gap. A rebuild takes its predecessor's epochs over in full, so the successor vouched for more than it had. Now the pair also remembers where the source's own epochs ended, and a kept copy remembers what it knew (three new tags). `TestBugO9ASnapshotThatPassedForSoundNeverCoversARightDisk`. The first form of this fix revived mail after two gaps: `TestBugO9ADiskThatOneGapCoveredRevivesNothingAfterTheNext` guards that.
- **A second attack:** a right disk was still emptied in two cases, both fixed. Some 64 starts of the snapshot's server crowded out the ends that gave it away (`TestBugO9ASnapshotThatHasStartedManyTimes...`). And snapshots of both machines from one moment left no end at all, so a new disk on one side covered the other's right disk (`TestBugO9TwoSnapshots...`). A disk now keeps where its peer's epochs ended (one new tag), and a rebuild notes those too. At first it kept only the last 64: see [Q3](Q3-a-snapshot-behind-many-starts.md).
