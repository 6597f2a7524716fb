# Z12: a peer whose reads hung made the healthy side's clients wait for ever

**Partly fixed.** A peer whose reads hang leaves. One whose reads are only slow still delays its bid.

- **Found by:** the review of 101206c.
- **Showed:** on a linked, current pair, the first look at an account on the healthy side waited for as long as the peer's reads hung.
- **Cause:** a look needs the peer's bid, and only a sync counted towards a hung disk. So the peer answered heartbeats, and never said goodbye.
- **Fix:** every read is timed by itself (`disk.Watch`). If one of metadata takes a lease, or one of a body four, and no slow read or sync ends meanwhile, the disk has hung: the side says goodbye, stops serving alone if it was, and shows that in `disk_stalled_seconds`. While slow calls keep ending it is a queue, and one call may take fifteen leases. Time spent waiting for a processor is left out.
- **Cost:** each read takes a lock twice. An account's lock is now a channel, or the fake clock could not run beside a hung step. One file that hangs while other slow reads keep ending is noticed after 30 s.
- **Test:** `TestAPeerWhoseReadsHang...`, `TestAPeerThatReturnsAndCannotReadStopsNoSideThatWasServing`, `TestASideLeavesTheLinkWhenOnlyAPartOfItsDisksHangs`.
- **Attack:** the first fix took a queue of reads for a hang. A side that served for two said goodbye to the peer that came back (`TestASideThatIsAlone...`). On a current pair a saturated side left the link, and if both did, neither served IMAP (`TestDisksThatAreSaturated...`, `TestAReadBehindAQueueOfWrites...`). Now no queue that moves ends a link. That let syncs of 250 ms excuse a read of metadata that had hung, and the healthy side's listing waited 30 s: only a sync that began before the read does now (`TestAPeerWhoseReadsHangLeavesThough...`). See also [N2](N2-a-busy-host-catches-up.md).
- **Left:** a peer whose reads are only slow delays its bid by the sum of them: `TestAPeerWhoseReadsAreOnlySlow...`, expected to fail. The bid says whether that side has shown UIDs there, which only its disk knows. To leave would end a link for a slow disk, and to go on without the bid is the stale look of [R1](R1-own-view-on-a-link.md).
