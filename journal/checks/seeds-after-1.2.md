# Fresh seeds after 1.2

Each seed is played without stand-ins and with them. Replay one with `twinlab sim --replay SEED`. Labels are model-labelled.

| code | first seed | played | failed |
| --- | --- | --- | --- |
| d9be84fc, before the fix of RS8 | 8100000000 | 6,000 | 0 |
| 202ce5be, the fix | 1 (not fresh) | 2,000 | 0 |
| the fix, with a first form of the drill's act | 8100010000 | 5,000 | 0 |
| the same, stopped early | 8100020000 | 2,843 | 0 |
| 17d330a8, with the act as it is | 8100030000 | 5,000 | 1 |
| 17d330a8 | 8100040000 | 8,000 | 3 |
| c382a87f | 8200000000 | 100,000 | 15 |

The first four fail in the same way on d9be84fc. Of the 19, three are mended and 16 still fail. The judge was left as it is. After the fixes only seeds 1 to 500 were played, and none failed.

## The product's
| seed | the judge says | cause |
| --- | --- | --- |
| 8100040117 | A message was doubled. | **Mended:** [SD3](../bugs/SD3-the-pairs-time-ran-fast.md). Each meeting could add a second to the pair's time, which then confirmed a wrong clock. 1.2.0 has no such rule. |
| 8200050984 | The same. | **Mended:** SD3 too. An old disk made the pair's time leap. |
| 8200056495 | The pair did not converge. | **Mended:** [SD5](../bugs/SD5-a-stream-whose-birth-was-given-out-twice-is-never-read.md). A lost disk's stream was neither read nor dropped. |
| 8200052275 | Deleted mail came back. | **Mended since:** [SD4](../bugs/SD4-a-lodged-deletion-is-undone-by-an-overruled-move.md). |

## The simulator's
| seed | the judge says | cause |
| --- | --- | --- |
| 8100030508, 8200021762, 8200074914 | Deleted mail came back. | **Confirmed.** One side has a delivery in INBOX and a copy in Junk, and the other has filed the delivery itself in Junk. That side drops the copy as a double, while the first's user expunges the one in INBOX. The copy, which nobody deleted, is rescued. `lastCopyRefuges` wants a move, and overlooks a message that was filed in two folders. In a trial that allowed for that, all three passed. |
| 8100044923, 8100045744 | Acknowledged mail is missing. | **Confirmed.** A machine that was rolled back takes a message, and its own client expunges it. It is backed up, and goes back to that backup, which has the tombstone. But `backUp` leaves the old date on the backup of a disk that is still `doubted`. So the judge holds the deletion lost, while the stand-in's cover keeps the delivery owed. In a trial that dated every backup, both passed. That is no cure, as `copied` also says what a peer can notice. |
| 8200052965 | Acknowledged mail is missing. | **By the trace only.** One side drops a double. The other renames its folder, and moves it within that folder. Such a move ends where it began, so it rescues nothing, but `movedFromDrops` counts it. The delivery's other copy stays. |
| 8200023543, 8200080986, 8200098106 | A limit was not raised. | **By the trace only.** The copy-only link ends at a missed heartbeat, a second after the loss of packets. The side is then alone, and outruns its limit by design. `raises` takes only a new link for the end of the old one. Why that heartbeat is missed was not traced. |

## Traced later
These replay only on c382a87f, where we printed both sides' records after each way of rebuilding, and tried the cures. The judge found no fault in what clients were shown.

| seed | the judge says | cause |
| --- | --- | --- |
| 8200048740 | A rebuild through the log and one from a snapshot differ. | **The product's, and mended:** [SM4](../bugs/SM4-one-side-kept-the-other-attempts-date.md) again. A follower's record had the other attempt's date, so a MOVE could have changed INTERNALDATE. With the fix the seed passes. |
| 8200038375, 8200091637 | A tombstone was not pruned. | **The simulator's.** Both pass with fbedc98d, which remembers the pins of an account that has moved. |
| 8200032921 | The two ways hold 7 and 6 bodies. | **The simulator's.** The log brings one passing copy to the bin. The comparison takes that off the bin's count, but not off the bodies'. |
| 8200002635, 8200034216 | The two ways differ in a message's stamps. | After either way both sides have the same record, with the same folder, flags and date. Only the stamp of its arrival, or of its last move, depends on the way. Why it does was not traced. |

## After the ring's parity, TC1 and TC3
Of 2,500 seeds from 9300000000, one failed: 9300002011, with `b is turned away, though it was neither rolled back nor resumed`. That is the simulator's.
Side b was restored without its witness, and lacked only idle syncs. It alone stored a meeting, served, and was then refused, which is [J38's stated cost](../bugs/J38-half-a-meeting-made-a-spare.md). The judge forgets a restore at such half a meeting.

## A second reading of `lodgeAsClone` (17d330a8)
No fault was found. The drill's machine takes over only from a stopped server's copy, as in RS8, and the act renews its snapshot and its saved message afterwards. No seed that a test replays comes through that act.

- A witness that is rolled back can mark the side `misled`, so those runs may go on to waive the numbers. The mail is still judged, as the mutation shows.
- `TestSeeds` does not ask for `reused_drills`. Only the mutation would notice if the branch were never taken.
