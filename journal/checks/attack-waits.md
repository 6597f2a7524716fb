# The attack on the shorter waits, and on snapshots

Somebody who wrote neither tried to break the fixes of R8, P4, Z12, N1, R9, W1 and N3, those of E23 to E26 and V12, and the named states of a disk.

## What broke
- [E40](../bugs/E40-a-clone-of-a-stopped-side.md): a clone of a stopped side deleted production's mail.
- [N40](../bugs/N40-deferred-for-the-mail-of-others.md): ordinary mail was deferred for other accounts' burst.
- No test of `merge`, nor their own seeds, failed without the fixes of [E13](../bugs/E13-a-drop-fell-behind-a-deletion.md), [E14](../bugs/E14-a-poured-delivery-beside-its-double.md) or [E15](../bugs/E15-a-shifted-double-was-not-rescued.md). Each now has a test that does. A search of short histories, with and without each fix, found the last two.

## What held
| on real processes | runs | result |
| --- | --- | --- |
| A whole side is rolled back under load: plainly, after its peer's crash, and after its peer's rebuild | 6, in one run | All 1,414 deliveries were there once. In 104 readings no UID named two messages. |
| `admit` on either of two machines that refuse each other | 2 of each | Both machines' mail was kept. It is now a test. |
| E26, with a clone and with a resumed spare from before a gap | 2 and 1 | Refused. A third kind found E40. |
| 50b7ed17 leaves side a rebuilt, old, resumed, unwitnessed, vouched for, empty or filling. Then a or b is upgraded. | 14 | The side served and reported as before, linked with the old peer, and had all mail. |
| `test/check -busy -from` 50b7ed17 `-faults two-silences,upgrade,old-disk,one-way -seed 4002` | 9 rounds | No promise broke. Waits were not judged. |
| `test/check -busy -faults two-silences,old-disk,restored,drill,admit,flood -seed 4001` | 9 rounds | The same. |

- **Two silences** can't make a side go alone under a lease that it gave. By reading: only the silence is shortened, each grant still raises `given`, and `free` waits for that.
- **A ceded lead** lost nothing when the link ended before the late bids, by a cut, either side's crash or a lost disk: nine runs of each on the fake clock, and now a test.
- **The 451** met no delivery on the fake clock in a catch-up or a rebuild (32 and 64 KB/s), beside a STORE on 16,384 messages (16 to 64 KB/s), or after a stall alone at 400 a second: one run each.
  `Deliver` refuses before it files anything, so it acknowledges nothing that it drops.
- **The simulator** passed 2,500 seeds with E40's fix, and the rules for spares 50,000 histories of each kind.

Deliveries a second in `bench steady --mailboxes 200 --duration 3s`, for fcbe0728 / this build. Both servers and the client shared the cores, on a busy machine. These are single runs, and show no fall beyond their noise.

| mean size | 1 core | 2 | 3 |
| --- | --- | --- | --- |
| 32 KB | 621 / 751 | 1,284 / 1,155 | 1,692 / 1,745 |
| 2 MB | 46 / 42 | 78 / 77 | 95 / 126 |

## The changed tests
| test | verdict |
| --- | --- |
| R11, N9, Y4, R10 | Tight. The last three have proofs. R11 has a cure, which would keep mail on one disk for longer. |
| W2 | It has a proof, but the test allowed any number of breaks for 90 s. It now allows the manual's one, as happened in twelve runs of twelve. |
| R9 | A limit, as a reader must have what was acknowledged. It allowed 20 s, and now 15; the longest in 30 runs was 10.7. |
| N2 | No proof: its cure was tried only in a model. It is a known issue again. Its bound fell from 20 s to 13; the longest in twelve runs was 9.9. |
| W1 | No proof: its own trials waited a fifth as long. It is a known issue again, and a wait of 100 s still fails. Twelve runs took up to 76. |
| N3 | Its tests on the fake clock are exact, and the timed one was only expected to fail. Only `bench bully` now checks the whole. |
| The two of pushes | Their claims are the same. Two new tests cover the link's first pushes. |
| The simulator's `mayKeep` | Looser only for pinned tombstones of what `Adopt` took, which a spare may offer again. |
| `TestASnapshotStopsNoSideThatHasGoneOn`, V12's, `imports.txt` | Each follows its fix, and demands more than before. |

## Not tried
E25 and V12 on real processes, beyond V12's own test; N1 and W1's first push, which were only read; four cores, or a server with cores of its own, where large mail gets half of them.

In `merge` alone, one history left a retried delivery in two folders: the sides filed it in twins, one by a script, and a client renamed one twin there and back before they had merged. Nothing was lost. It was not traced.

## A test that fails now and then
`TestASnapshotIsRebuiltWithAPeerThatWasResumedInMidRebuild` passed 675 runs on one thread, and failed 1 of 105 on more. It reads one account during a rebuild at 16 KB/s, and counts on the rebuild to be unfinished afterwards.
In 113 further runs that read mostly took under half a second, but once 3 s, and once 4.7 s, which is the whole rebuild. There is then rightly no gap, where the test expects one. To cut the link before the stop doesn't help.
Why the client's account did not go first was not traced. The test is unchanged.
