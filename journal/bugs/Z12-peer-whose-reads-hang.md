# Z12: a peer whose reads hung made the healthy side's clients wait for ever

**Partly fixed.** A peer whose reads hang leaves. One whose reads are only slow still delays its bid.

- **Showed:** on a linked, current pair, the first look at an account on the healthy side waited for as long as the peer's reads hung.
- **Cause:** a look needs the peer's bid, and only a sync counted towards a hung disk. So the peer answered heartbeats, and never said goodbye.
- **Fix:** every read is timed by itself (`disk.Watch`). One of metadata that takes a lease, or one of a body that takes four, is a hung disk: the side says goodbye, stops serving alone if it was, and shows that in `disk_stalled_seconds`. So is one sync that takes fifteen leases while others finish. Time spent waiting for a processor is left out.
- **Cost:** a disk so busy that one read of metadata takes 2 s now ends the link, and its side serves no IMAP until that read returns. Each read takes a lock twice. An account's lock is now a channel, or the fake clock could not run beside a hung step.
- **Test:** `TestBugZ12APeerWhoseReadsHang...`, `TestBugZ8...`, `TestASideLeavesTheLinkWhenOnlyAPartOfItsDisksHangs`.
- **Left:** a peer whose reads are only slow still delays its bid by the sum of them: `TestBugZ12APeerWhoseReadsAreOnlySlow...`, expected to fail. To leave for that would end a link for a slow disk.
- **Attack:** the fix made a new bug. A side that served for two, with a long queue of reads, said goodbye to the peer that came back. That peer then served alone: a stale folder and a new UID, for a plain restart. Now a side that has been alone takes a queue that moves for no hang, for up to 30 s a read, until its peer has caught up; the peer's clients wait instead (`TestBugZ12ASideThatIsAloneAndSaturated...`). On a pair that is current such a side still leaves, and nothing was renumbered. If both do so at once, neither serves IMAP until a queue is shorter.
