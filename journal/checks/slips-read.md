# Slips, read

A second reader took [slips](../slips.md) at da4645d3, and looked first for acknowledged mail that exists only as a slip.

## What was found
- **Backups and the off-site copy lacked such mail** ([SLP1](../bugs/SLP1-a-copy-lacked-mail-that-was-only-a-slip.md)). A whole restore of a backup had it, unless that was older than the retry window. Fixed.
- **A visit did not wait for the slips to be filed,** so by reading a replaced machine could earn `may_wipe` first. It now does. `TestAReplacedMachineHandsOverItsSlipsBeforeItMayBeWiped` passes without that too: no run has shown the race.
- **The judge of three UIDs had stopped counting a slipped message's.** It now allows one more, and no fourth.

## The third UID
Mail behind a backlog is now on both sides at a break. If clients look on both, a client that crosses sees it under three UIDs, where it saw two, and none on the peer meanwhile.
No promise is broken. D9 allows one new UID on each side, and that is what each gives. The message was promoted before too, as one side had shown it and the other was looked at. [The limit](../../docs/limits.md#2-both-sides-serving-while-apart) now names the case.

## The checks that changed
| commit | | as strict? |
| --- | --- | --- |
| ce49db56 | P70's test: both sides show one UID after a fault | No, and on purpose: an answer may now come before the UID. Its two successors hold a UID that a client has seen, and allow no new UID if only one side looks. |
| 3e19d50b | the tests and ten mutations of proposals | Yes, for what is left. But nothing then ran a real 1.2.0's proposals: `TestAnUpgradeAfterACrashAmongProposals` does now. A follower's STORE takes three syncs on a slow disk, and `TestSyncsInSeries` says so. |
| e0b122c6 | the wait for a slow peer; a transaction is on both disks | Yes. The second is stricter, as it cuts the peer's power and counts. |
| 72b36a65 | the order of slips, after lost disks | Stricter. |
| 0b4ecf9d | three UIDs | No. See above. |

## What was run
| | | |
| --- | --- | --- |
| `check`, 4 min | kills, lost, old and restored disks, damaged metadata | held, 24 rounds |
| `check -stand-in`, 4 min | lost machines, retirements, seeds, broken catch-ups | held, 20 rounds |
| `check -from` 1.2.0 with syncs of 8 ms, twice | an upgrade, then kills and a lost disk on two releases | held, 39 rounds; 424 proposals waited for their sync |
| `check -operator` with syncs of 8 ms, after the fixes | backups and restores under kills and lost disks | held, 8 rounds |
| `twinlab chaos`, 3 min | its default faults | held |
| `TestAnUpgradeAfterACrashAmongProposals`, 9 cases | both sides killed, and one or both upgraded | held; 36 proposals were adopted |
| `TestMailWhoseLinesOvertookItsBodyIsOnThePeerAtItsAnswer` | a cut or a crash, and then the sender's disk | held |
| `twinlab sim --first 5500000200 --seeds 500` | with the stricter judge | held |
| all of `test/stories`, at 14fc64fc | | passed |

## Not done
- **No power cut on a real file system.** Both programs need a cgroup for that, and refused to start without one.
- **A salvage of damaged metadata drops the slips.** The sender has that mail, so it takes the loss of its disk too, while the damaged side is down. That was read, and not run.
- Erasure and moves between pairs, beside a backup that has a slip, were only read.
