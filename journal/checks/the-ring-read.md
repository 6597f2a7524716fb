# The ring, read by somebody else

An independent reading of [the ring](../the-ring.md) at 54535246: `storage/ring` and `journal`, the segments' write behind, the start, and each test that it changed.

## Found
Reading found the first four, and a story the others. No random fault found any.

| | | |
| --- | --- | --- |
| [RN1](../bugs/RN1-a-run-of-bodies-was-one-stray.md) | An ordinary power cut could take confirmed bodies that had come in one run. | fixed |
| [RN2](../bugs/RN2-a-body-that-was-read-back-was-never-synced.md) | A read-back and a refused write left a body unsynced. | fixed |
| [RN3](../bugs/RN3-a-ring-grew-while-it-waited-for-room.md) | The file grew without bound on a full disk. | fixed |
| [RN4](../bugs/RN4-bodies-that-went-with-the-ring-were-not-missed.md) | Nobody missed the bodies of a ring that had gone. | fixed |
| [RN5](../bugs/RN5-a-bad-sector-in-the-ring-passed-for-a-torn-write.md) | A bad sector in the last frame passed for a torn write. | fixed |
| [RN6](../bugs/RN6-changed-bytes-in-a-last-frame-pass-for-a-torn-write.md) | So do changed bytes, if the side starts without its peer. | **partly fixed** |

Left as they are:
- A write that found no room leaves a gap among the frames' numbers. A crash then logs "check the disk" needlessly, as it did on a full Btrfs. Status is not affected. To use the number again would let that write's remains spoil a sound frame.
- After a gap, pieces of the log go back with no look at their seams. That could harm only a recovered store whose log has the same number, beside a ring that has been kept.
- With a damaged roster or label, the metadata vouches for the volumes before the ring is put back. It may then ask the operator where it needn't.

## The attack on paper
| point | in the code |
| --- | --- |
| A torn write behind takes settled bytes of the same page. | As in 1.2.0. Later bodies are stored anew, and a log's end is held against the outbox and the peer. |
| Damage to a piece of the log, or a missing ring, must be noticed. | The first was. The second is RN4. |
| A replay meets files that were deleted on purpose. | It makes no file. Such bodies are stored anew with no owner, and collected. |
| Both sides lose power, and a last frame rots. | Holds if they meet first (`TestBothSidesLosePowerAndALastFrameRots`). Otherwise RN5 and RN6. |
| A failed sync; a cut during the replay. | The server stops; a start writes every piece again, and syncs file and folder before the ring goes. |
| Closing a log must not wait for room; memory. | It doesn't, and at most 4 MiB of a log is held. See below for memory. |
| Readers that go by a file's offsets. | All go through the bytes in memory, or seal first. |
| A quiet side pays for a new ring. | That is made in the background. |
| Twenty sides on shared spindles. | Not taken up: segments are synced every 100 ms under load. That is no more than 1.2.0 did. |

## Run
| | |
| --- | --- |
| `chaos --faults power-cut --flood 200`, Btrfs, before the fixes | 10 cuts, 88,728 events, no promise broken. A cut was a kill and a copy of the image. |
| The same with both sides cut at once, on a device with 4 KiB sectors | XFS: 13 times, 64,269 events. ext4: 12 times, 65,976 events. No promise broken. XFS's logs show no torn frame, so these say little about those. |
| 1.2.0 killed on both sides under load, this build started, 12 more kills, and 24 within 150 ms of a start | 29,820 messages of 300 bytes to 4 MB, each once on both sides. Three backups under load were sound. |
| A metadata disk that another program keeps full, with a kill and a start meanwhile | Nothing lost on ext4 or Btrfs. On Btrfs status also said that the side waited for its disk; in one run of 1.2.0 it did not. |
| An erasure under load, and a kill of both sides at once | The mail was in the rings before, and in no file six seconds later. |
| A volume frozen for 12 s, in 512 MiB, with 64 senders of up to 1.8 MB | Nothing refused or lost. **The peak was 380 MB, against 260 to 270 for 1.2.0**, and the live heap at most 190 MB, against 117. |
| The race detector, on the store's tests of rings, cuts and syncs | Nothing. |

A ring cut to a third in that container, with or without a second look for room after a wait for the volume, changed neither figure. So we did not trace that memory to the ring, or to anything else.

## The changed tests
D71's tests are stricter: they now want the body too. But they harm the segment, which the ring mends, so they no longer reach the doubt about the last sync.
Their counterpart for the ring had no bad sector, and no start without the peer: that hid RN5 and RN6.
The counts of syncs are tighter. The waits for an empty ring, and the one answer before a segment's failed sync, follow from the design, and new stories cover what they skip.
The tests of 1.2.0's torn bodies became one, of the first start after an upgrade. Its code only moved, but a tear across several logs has no test now.

## Not tried
ZFS, a real disk that tears a write, a slow link, a seed or an off-site copy across a power cut, and a volume that is replaced under a real process.
