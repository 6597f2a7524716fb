# O9: both right disks were emptied after both sides had run on older copies

**Partly fixed.**

- **Showed:** mail that was on both right disks was on neither, and no loss was known.
- **Cause:** as [O1](O1-source-lost-in-a-rebuild.md): the salvaged pair passed for sound.
- **Fix:** the right disks are late, and hand over all their mail. A disk from before a gap no longer makes the pair that went on without it count as old, so UIDVALIDITY does not change a second time.
- **Cost:** as O1.
- **Test:** `TestBugO9RightDisksThatFollowOlderCopiesKeepTheirMail`, and the simulator.
- **Left:** nothing is lost, but mail that was deleted between the older copy and the right disk is brought back by the salvage, and mostly stays. The right disk has pruned those tombstones, so only a message's absence speaks for its deletion, and we delete nothing on that evidence. For the same reason, if no whole copy went into the salvage, a backup that is put back brings back what was deleted after it. `TestBugO9MailThatOnlyTheRightDisksKnowAsDeletedStaysDeleted` is expected to fail.
