# O9: both right disks were emptied after both sides had run on older copies

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** mail that was on both right disks was on neither, and no loss was known.
- **Cause:** as [O1](O1-source-lost-in-a-rebuild.md): the salvaged pair passed for sound.
- **Fix:** the right disks are late, and hand over all their mail. A disk from before a gap no longer makes the pair that went on without it count as old, so UIDVALIDITY does not change a second time. If one of the copies came with its witness it passes for sound, and no gap is seen. So the pair also remembers how far each lost disk was known to have got, and a disk that knows of more is not emptied.
- **Cost:** as O1.
- **Test:** `TestRightDisksThatFollowOlderCopiesKeepTheirMail`, `gap_test.go` (`stories`), and the simulator.
- **Prevention:** the likeliest slip, to restore b while a runs on a bare mount point, no longer leads to a meeting. The witness notes how many file systems the data folder, its parents and the witness lie on.
  An empty folder on fewer gets no link with a peer that can't vouch for its own disk, until a disk is mounted or that peer is resumed. A new disk restores the number, so restore.md's steps are as before.
  New tags in the witness and the hello; both sides must be on this release. `TestARestoredSideWaitsForADiskThatIsNotMounted`, which fails without it.
  By a second reading, it refuses nothing beside a sound peer. Beside one that is not, it also refuses a new folder that is rightly on fewer file systems, such as a plain folder in place of a btrfs subvolume, until `resume`.
- **Deleted mail** that the salvage brought back used to stay, as the right disk had pruned those tombstones. It now keeps [tombstones for a time](../tombstones-for-a-time.md), and deletes that mail again, unless a user has since deleted another copy of it.
  Tests: the four `TestDeletedMailThat...`, and `TestALateDiskSparesTheCopyThatAUserKeptMeanwhile`.
- **Tried, and undone as it lost mail** (b6fd5e7): the copy left a note of what it had heard, and a late disk that had heard all of that deleted again what it lacked. That cured all but a replaced machine's case.
  But to have heard of a message and lack it doesn't prove that the pair's copy may go. Two losses were shown, on both sides and with no word of them (`rebuild/late_test.go`, which now guards against both):
  1. A client had copied a message and expunged the original. The backup brought the original back, and the user deleted the copy as a double. The right disk then deleted the original.
  2. Both bodies had rotted, and `loss acknowledge` had given the message up. The backup brought it back whole, and the right disk deleted it.

  By reading, there are three more: an original that was left out for a copy which was then lost ([E2](E2-flag-behind-a-lost-deletion.md)); mail that 101206c lost, as it recorded no gaps; and mail that `restore account` was asked for, and passed over as present.
  A mark could exclude the second. No record on the late disk can exclude the first: its proof was right there, and the user had since relied on what the pair showed.
- **Not taken:** for a replaced machine, the pair would have to delete what that machine did *not* offer, so one lost line would destroy mail.
- **Attack:** a right disk was still emptied, and its mail lost, if the pair had gone on from a snapshot that passed for sound and had then replaced that disk too, or had a real gap. A rebuild takes its predecessor's epochs over in full, so the successor vouched for more than it had. Now the pair also remembers where the source's own epochs ended, and a kept copy remembers what it knew (three new tags). `TestASnapshotThatPassedForSoundNeverCoversARightDisk`. The first form of this fix revived mail after two gaps: `TestADiskThatOneGapCoveredRevivesNothingAfterTheNext` guards that.
- **A second attack:** a right disk was still emptied in two cases, both fixed. Some 64 starts of the snapshot's server crowded out the ends that gave it away (`TestASnapshotThatHasStartedManyTimes...`). And snapshots of both machines from one moment left no end at all, so a new disk on one side covered the other's right disk (`TestTwoSnapshots...`). A disk now keeps where its peer's epochs ended (one new tag), and a rebuild notes those too. At first it kept only the last 64: see [Q3](Q3-a-snapshot-behind-many-starts.md).
- **Tried again, and not kept:** the right disk retold a tombstone for each message in its bin, which proves a deletion and leaves out mail that was given up. On real processes that cured the case of two older copies.
  But the first loss above was back (`TestALateDiskKeepsTheOneOfTwoCopiesThatAUserHasKept`). To take only mail that was marked `\Deleted` passed that test, but it is no cure, as any IMAP client marks what it expunges.
