# R11: a delivery that is crossing at the cut gets three UIDs

**Open.** One cure was built, and is worse than the bug. The only other is a different way of numbering.

- **Showed:** the follower took a message, the leader stored and numbered it, and the verdict was lost. Each side showed it under its own UID, and the join gave it a third.
- **Cause:** a message's fact crosses before its UID does. Once the sides have shown different UIDs, a third is forced: a client that has visited both has been told that the first is gone, and it may have visited them in either order.
  So at any moment at which both have the message, either one would hide it if cut off, or both would show the same UID.
- **Tried:** hiding. A side that was apart took back, and withheld, the peer's mail whose UID was not agreed. `TestBugR11...` passed. But 20 of 300 simulator seeds failed, 13 of them for acknowledged mail that was not shown, and so did
  the tests of P3, K1 and O1. That is the cure's nature: the survivor of a crash hides mail that is on its disk, for the whole outage. Making the 250 wait for the agreed UID would spare only mail that was taken beside a peer which kept up.
- **Not tried:** the same UID, which the side that takes the mail would issue, and send with the fact. Both sides would then number one folder all the time. Each change of side wastes a block of 1,024 UIDs, so a busy folder would run out within a day,
  and 101206c issues by those blocks. Nor would it cure a fact that crosses on a short link after a partition, when the receiver has shown a higher UIDNEXT already. There B6 forbids the same UID and D14 forbids hiding, so three are forced.
- **Cost:** none. [N9](N9-three-uids-behind-a-backlog.md)'s drafts don't narrow it, as this verdict is one small message already.
- **Test:** `TestBugR11...`, expected to fail.
- **Left:** all of it. Only a client that reads that message on both sides during the partition sees all three.
