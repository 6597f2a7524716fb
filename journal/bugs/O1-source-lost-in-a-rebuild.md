# O1: the only whole disk was emptied after it had been away during a rebuild

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** side b started once without its disk, or was replaced, while it was rebuilding a. When the disk came back, 0 of 1,500 messages were left, and `status`, `loss` and `verify` said OK.
- **Cause:** the pair forgot that its last rebuild had had no sound source. So it passed for sound, and the returning disk for an old one, which hands over only its log.
- **Fix:** an empty folder with a witness is refused beside a peer that is half rebuilt, until its disk is mounted or that peer is resumed. And each meeting with no sound disk is stored on both sides as a *gap* (`protocol/gap.go`). A disk from before a gap is *late*, unless a whole copy that the pair took over had got as far. It then logs all its messages again before its rebuild, or before it says "switch it off". All mail that crosses a gap is pinned, so what users delete afterwards stays deleted. A replaced machine is also told in which accounts the pair lacks bodies, and offers those.
- **Cost:** after a real second loss in a rebuild the pair waits for `resume`. After a gap, status is critical and no space is freed, even on a full disk, until `twinbox loss acknowledge`. The tombstones of the mail that crossed a gap are kept for good. New tags in the disk's record, the hello and an account's head.
- **Test:** the tests marked `Bug O1` (`stories`, `cmd/twinbox`), `gap_test.go` (`stories`, `protocol`), and the simulator's act in `gaps.go`.
- **Limits:** see [O9](O9-right-disks-emptied.md) for the deletions that nobody remembers. What a machine handed over under 101206c is not offered again, as that build kept no record of it.
- **Attack:** the case itself held, on real processes too, as did accounts that had moved since the backup. What broke was that a replaced machine handed its mail over once, to one disk, and never again if that was lost before its peer had the mail. See [the check](../checks/attack-gaps.md).
- **The hand-over:** the machine's log stays whole, so each account remembers which part it has handed over (`ledger/handover.go`), and the outbox keeps those lines for a recovery. Each visit asks whether the host has still heard the last line. If not, or if the machine is reinstated, it offers that part again, and the record of heard changes filters it. The host passes each inherited message on with the position that it came from, so a successor that got only half revives nothing.
  A visit ends with the question whether the host's peer has all that the host has, bodies too. Status says "switch it off" only after a yes, and never if a recovery has lost some of the machine's records: it then says to keep the disk.
  That costs a round trip for each such account at each visit, and new tags in the head, the queue, the log and the bequest. The machine is needed until the pair is linked and has caught up, on this release.
  Tests: `TestAReplacedMachine...` (`stories`, `cmd/twinbox`), `TestAHandOverAfterALostDisk...` (`stories`), `TestMailThatWasHalfPassedOn...` and `TestAMachineWhoseMetadata...` (`merge`). See [the check](../checks/attack-late-disks.md).
- **Attack on the hand-over:** beside 200 accounts that were always busy, on a link of 150 ms, the yes never came, as each account cost a round trip of the 15 s. They are now waited for together, and it came in 1.5 s (`TestAReplacedMachineIsLetGoByABusyPair`).
  A damaged, cut or missing outbox loses nothing while the metadata is whole. With both damaged, status says to keep the disk. With both missing it did not: [H2](H2-replaced-machine-without-its-disk.md).
