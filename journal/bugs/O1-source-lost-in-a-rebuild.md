# O1: the only whole disk was emptied after it had been away during a rebuild

**Partly fixed.**

- **Showed:** side b started once without its disk, or was replaced, while it was rebuilding a. When the disk came back, 0 of 1,500 messages were left, and `status`, `loss` and `verify` said OK.
- **Cause:** the pair forgot that its last rebuild had had no sound source. So it passed for sound, and the returning disk for an old one, which hands over only its log.
- **Fix:** an empty folder with a witness is refused beside a peer that is half rebuilt, until its disk is mounted or that peer is resumed. And each meeting with no sound disk is stored on both sides as a *gap* (`protocol/gap.go`). A disk from before a gap is *late*, unless a whole copy that the pair took over had got as far. It then logs all its messages again before its rebuild, or before it says "switch it off". All mail that crosses a gap is pinned, so what users delete afterwards stays deleted. A replaced machine is also told in which accounts the pair lacks bodies, and offers those.
- **Cost:** after a real second loss in a rebuild the pair waits for `resume`. After a gap, status is critical and no space is freed, even on a full disk, until `twinbox loss acknowledge`. The tombstones of the mail that crossed a gap are kept for good. New tags in the disk's record, the hello and an account's head.
- **Test:** `TestBugO1...` (`node`, `cmd/twinbox`), `gap_test.go` (`node`, `protocol`), and the simulator's act in `gaps.go`.
- **Left:** see [O9](O9-right-disks-emptied.md) for the deletions that nobody remembers. And a replaced machine hands its mail over once, to one disk. If that is lost before its peer has the mail, the machine doesn't offer it again, and nothing names the loss. `TestBugO1AReplacedMachineHandsOverAgainWhatOnlyALostDiskHadTaken` is expected to fail. No fix was tried: waiting for both disks would stall the hand-over while the successor is down, which the review's tests forbid, so the machine needs a second cursor in its log.
- **Attack:** the case itself held, on real processes too, as did accounts that had moved since the backup. The hand-over above is what broke. See [the check](../checks/attack-gaps.md).
