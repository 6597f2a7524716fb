# O9: both right disks were emptied after both sides had run on older copies

**Partly fixed.**

- **Showed:** mail that was on both right disks was on neither, and no loss was known.
- **Cause:** as [O1](O1-source-lost-in-a-rebuild.md): the salvaged pair passed for sound.
- **Fix:** the right disks are late, and hand over all their mail. A disk from before a gap no longer makes the pair that went on without it count as old, so UIDVALIDITY does not change a second time. If one of the copies came with its witness it passes for sound, and no gap is seen. So the pair also remembers how far each lost disk was known to have got, and a disk that knows of more is not emptied.
- **Cost:** as O1.
- **Test:** `TestBugO9RightDisksThatFollowOlderCopiesKeepTheirMail`, `gap_test.go` (`node`), and the simulator.
- **Left:** nothing is lost, but mail that was deleted between the older copy and the right disk is brought back by the salvage, and mostly stays. The right disk has pruned those tombstones, so only a message's absence speaks for its deletion, and we delete nothing on that evidence. For the same reason, a backup that is put back brings back what was deleted after it, in the accounts of which no whole copy went into the salvage. After an incomplete recovery that is all of them. `TestBugO9MailThatOnlyTheRightDisksKnowAsDeletedStaysDeleted` and `TestBugO9MailThatALaterBackupBroughtBackGoesWithTheRightDisk` are expected to fail. One slip is enough: restore b while a runs on a bare mount point. Status is then critical.
- **Attack:** a right disk was still emptied, and its mail lost, if the pair had gone on from a snapshot that passed for sound and had then replaced that disk too, or had a real gap. A rebuild takes its predecessor's epochs over in full, so the successor vouched for more than it had. Now the pair also remembers where the source's own epochs ended, and a kept copy remembers what it knew (three new tags). `TestBugO9ASnapshotThatPassedForSoundNeverCoversARightDisk`. The first form of this fix revived mail after two gaps: `TestBugO9ADiskThatOneGapCoveredRevivesNothingAfterTheNext` guards that.
- **A second attack:** a right disk was still emptied in two cases, both fixed. Some 64 starts of the snapshot's server crowded out the ends that gave it away (`TestBugO9ASnapshotThatHasStartedManyTimes...`). And snapshots of both machines from one moment left no end at all, so a new disk on one side covered the other's right disk (`TestBugO9TwoSnapshots...`). A disk now keeps where its peer's epochs ended (one new tag), and a rebuild notes those too. At first it kept only the last 64: see [Q3](Q3-a-snapshot-behind-many-starts.md).
