# Z12: a peer whose reads hung made the healthy side's clients wait for ever

**Fixed.** A peer whose reads hang leaves. One whose reads are only slow cedes the lead.

- **Found by:** the review of 101206c.
- **Showed:** on a linked, current pair, the first look at an account on the healthy side waited for as long as the peer's reads hung.
- **Cause:** a look needs the peer's bid, and only a sync counted towards a hung disk. So the peer answered heartbeats, and never said goodbye.
- **Fix:** every read is timed by itself (`disk.Watch`). If one of metadata takes a lease, or one of a body four, and no slow read or sync ends meanwhile, the disk has hung: the side says goodbye, stops serving alone if it was, and shows that in `disk_stalled_seconds`. While slow calls keep ending it is a queue, and one call may take fifteen leases. Time spent waiting for a processor is left out.
- **Cost:** each read takes a lock twice. An account's lock is now a channel, or the fake clock could not run beside a hung step. One file that hangs while other slow reads keep ending is noticed after 30 s.
- **Test:** `TestAPeerWhoseReadsHang...`, `TestAPeerThatReturnsAndCannotReadStopsNoSideThatWasServing`, `TestASideLeavesTheLinkWhenOnlyAPartOfItsDisksHangs`.
- **Attack:** the first fix took a queue of reads for a hang. A side that served for two said goodbye to the peer that came back (`TestASideThatIsAlone...`). On a current pair a saturated side left the link, and if both did, neither served IMAP (`TestDisksThatAreSaturated...`, `TestAReadBehindAQueueOfWrites...`). Now no queue that moves ends a link. That let syncs of 250 ms excuse a read of metadata that had hung, and the healthy side's listing waited 30 s: only a sync that began before the read does now (`TestAPeerWhoseReadsHangLeavesThough...`). See also [N2](N2-a-busy-host-catches-up.md).
- **Second fix:** a peer whose reads were only slow delayed its bid by the sum of them. The bid says whether that side has shown UIDs there, which we took to be known only to its disk.
  But once both sides are through their queues, an account that has had no bid has shown none. So from protocol 13, a client that has waited 250 ms for a bid has its side ask the peer to cede, which it does from memory ([cede.go](../../internal/core/protocol/cede.go)).
  The review of 50b7ed17 proposed a whole bid from memory. That has positions of the log too, so it would take a record in memory for every account.
  The trap: a request for the lead can overtake the late bid, and must wait for it, or the election would undo the hand-over.
  The simulator seldom gets there: 5,000 seeds held, and 2,500 more that asked at once ceded only 22 leads. `cede_test.go`, in `protocol` and in the stories, aims at it.
- **Left:** while the slow side was catching up, it ceded nothing: [L72](L72-a-slow-peer-in-a-catch-up.md). A conditional STORE waited too, for the join: [P60](P60-a-conditional-store-waits-for-a-slow-peer.md).
