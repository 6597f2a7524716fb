# RN6: a side whose last frame is ruined, and that starts without its peer, goes back by one write

**Partly fixed.** A changed byte or page is now mended. What is left takes a power cut, damage to several pages of the last write, and a start without the peer.

- **You see:** After a power cut a side lacks its last changes until its peer is back.
- **When:** Its disk silently lost or spoilt several pages of its last write, and it started without its peer.
- **What to do:** Have clients fetch their folders again.
- **Found by:** [reading the ring](../checks/the-ring-read.md).
- **Showed:** the power fails within a tenth of a second of a delivery, which a client has seen. A bit of that frame then changes, with no read error. The side drops the frame as torn, and serves alone. The peer, which has the message, then took it for a snapshot, and refused it until `twinbox admit`.
- **Cause:** one disk can't tell such a frame from a torn one, and only the peer knows of it. If the sides meet first, the disk is found to be old, and nothing is wrong.
  1.2.0 has the same gap for the last record of its log, but [not for the body](D71-a-lost-body-passed-for-a-torn-one.md), which is most of a frame.
- **Fix:** [each frame has parity](../the-rings-parity.md), which makes it whole. Where that can't, it mostly shows that the write had ended, and the commits stay.
  If a frame is dropped all the same, each folder's modseqs skip before it is shown, and clients read its flags again (`passDropped`). So none goes back or is used twice.
  The disk's record names the position that it has dropped (`protocol/torn.go`). If that is the last that the peer has heard of, and the machine is the same, the disk is old but no spare. It is rebuilt unasked, and what was done on it counts; a deletion leaves a copy in quarantine.
  If the peer knows of less, as after any torn write, nothing follows. If it knows of more, or has 1.2.0, it refuses as before.
- **A wrong guess:** we had written that the next message gets the same UID. It doesn't: every start without the peer skips a quarter of a folder's allowance. Only a frame that numbered more than that in one folder, or a folder near its limit, can use a UID again.
- **Left:** damage that parity can't mend, and that takes the commits or the parity too, or leaves a sector as it was before the write. The last can't be told from a torn write. While it is alone, the side then lacks that frame's changes, and UIDNEXT goes back until there is new mail.
  1.2.0 kept its records after any damage to a body, even that. But it lost them to a single bit of its log's end, which is now mended.
- **Test:** `TestASideWhoseLastFrameHasChangedDoesNotGoBackWhileItIsAlone`, `TestASideThatHasDroppedAFrameUsesNoModSeqAgain`, `TestWhatIsDoneOnASideThatHasDroppedADamagedFrameCounts` and `TestAFrameThatIsOnlyTornCostsNoRebuild` (`test/stories/damage`), those of `internal/storage/ring`, and `TestADiskThatHasDroppedASyncIsNoSpareIfThePeerKnowsOfNoLaterOne` (`internal/core/protocol`).
  The simulator plays torn syncs, and so the skip. It doesn't play one that had ended.
  For what is left, `TestASideWhoseLastFrameIsRuinedKeepsItsUIDNextWhileItIsAlone` is expected to fail.

## Cures for the rest
| | |
| --- | --- |
| Recover the metadata, as for [a bad sector](RN5-a-bad-sector-in-the-ring-passed-for-a-torn-write.md). | Tried, and cures it. It makes a rebuild of an ordinary power cut. |
| Skip UIDNEXT too. | Not built. It would pass that test, but a client that had not yet seen the message would then never ask for it. |
| Answer no IMAP until the peer has been met. | Not built. A torn write beside a dead peer would need an operator. |
| Keep sound commits, and hold the bad body in doubt. | Not built. Every torn write would then leave a record without its body, which the ring's second invariant rules out. It needs a durable list of just those bodies, though their own headers may be torn; no alarm for them while alone; a quiet tombstone once a sound peer denies them; and a look at each kind of commit that names a body. |
