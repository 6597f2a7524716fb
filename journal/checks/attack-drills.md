# Spares, `admit` and the UID jumps, tried by someone who didn't write them

Two questions: can a drill still harm production, and is an honest side now refused? Six faults were found, and fixed.

## What was tried
On real processes, once each, unless the row says otherwise.

| | runs | result |
| --- | --- | --- |
| `admit` with deliveries to the spare and to b throughout, the pair linked or not; nobody, the spare or b killed before the hand-over had ended | 6 | Held: each of 6,688 acknowledged messages once, on both sides. |
| A spare activates a `discard` script, overwrites one and deletes one, and is admitted | 2 | Held. |
| `mail expunge --purge` on a spare, which is then killed | 1 | Refused. A second run named a command that doesn't exist. |
| A delivery that has begun when its machine is told to stand by (in `node`) | 1 | **[J32](../bugs/J32-a-delivery-behind-the-hand-over.md)** |
| A clone of an idle side (in `node`) | 1 | **[J33](../bugs/J33-a-clone-of-an-idle-side.md)** |
| A used clone loses its witness | 1 | **[J34](../bugs/J34-a-clone-forgot-its-use.md)** |
| A spare in a fleet, restored or resumed | 2 | **[J35](../bugs/J35-a-spare-spoke-to-the-directory.md)**, both |
| While apart, side a deletes, takes mail and adds an account. Then: a kill of one side or both, a cut `MANIFEST`, no `meta`, a damaged witness, a moved folder, the disk in a new machine, a backup on the same machine or a new one, a new disk, a new machine, an upgrade from 50b7ed17 of either side or both | 14, twice | 13 held; the damaged witness was **[J37](../bugs/J37-a-damaged-witness-and-a-command.md)**. All held after the fix. |
| Both sides show UIDs apart, and each may run `declare-gone`. Side a loses its disk or its machine. Plain, with an upgrade from 50b7ed17 at the loss, or with both killed at the rebuild | 24 | Held: no UID was used twice, and UIDNEXT rose. The 12 with a lost machine first stopped at a mistake in the script. |
| The simulator, with no excuse for an admission | up to 1,500 seeds | Seed 772 was **[J36](../bugs/J36-an-unused-snapshot-was-refused.md)**. After the fix 3,000 passed, twice, and 1,205 more, nearly all drills. |

**Not run:** a real suspend or a step of the clock (the code was read: each decision that rests on the lease reads all three clocks first); a real loss of power;
a move or an erasure that a fleet orders while a spare runs; `admit` in a fleet; going back to a replaced machine, on real processes.

**Not built:** of two unlinked machines that refuse each other, neither defers deliveries. [Spares](../spares.md#what-is-left) says why.

## The tests that had been changed
| test | verdict |
| --- | --- |
| The simulator's admission waived `Changes` for every account | **Too loose:** it would have excused an honest side that was refused, and hid J36. It is gone, and such a refusal now fails the run. |
| Its drill waived `Validities` for an account (in place of 5149bca0's note to the judge) | **Too loose.** It now excuses only the name that the spare raised. |
| Its operator picks which machine to admit, and resumes an old host (5149bca0) | Right: both are the runbook's steps. |
| The judge's rule for E16 | As narrow as its cause: a mark on a rescued copy, while the mover's disk was away. A row shows that it fails without the late disk. |
| `expectSame` lets UIDNEXT rise after `declare-gone` | As the second jump needs. Each UID must still stay. |
| `TestResume`, `TestARolledBackMachine` | They add an `admit`, and assert as much as before. |
| S10's | **It no longer had a side that had served a client.** `TestAnEmptySideThatWasResumedAndUsedHandsOverItsMail` now has. |
| Q6's and Q7's, on a new machine | They admit it, and repeat its commands. They still check whose mail each password opens. |
| J18's and J25 to J27's | "Stands by" for "is replaced", as decided. They still demand that all the mail is offered, and that the host goes on. |
| K9's, X6's and O9's | They assert exactly what the limit says. |
| Q8's | Unchanged, but that they must now pass. |

## The changes to the simulator, read by someone who didn't write them
| change | verdict |
| --- | --- |
| An admission no longer waives `Changes`, and an honest side's refusal fails the run | **Stricter, and right.** Five of seeds 1 to 30,000 failed it, each by a fault of the server's: [J38](../bugs/J38-half-a-meeting-made-a-spare.md) and [E22](../bugs/E22-a-snapshot-refused-its-rebuilt-peer.md). It has a blind spot: after any `resume` in a run, on either side, no refusal fails. |
| `NameRaised` in place of waiving `Validities` | **Stricter, and right.** It excuses one name, only if the spare changed its highest UIDVALIDITY, and just as a client's DELETE of that name does. Like that, it lasts for the rest of the run. |

Seeds 1 to 30,000 were started four times. Five failed before the fixes. Two runs were stopped for a change to the rule, after about 3,000 and 15,600 seeds;
in the second, seed 14838 had failed on [J39](../bugs/J39-a-spare-filled-from-a-clone.md)'s first fix. With the last fix all 30,000 passed. The simulator was not changed.
