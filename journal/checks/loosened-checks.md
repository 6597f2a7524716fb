# Which loosened checks hide a fault

The check of 1.1.0 listed 21 excuses, blind spots and flaky tests. A reader who wrote none of them looked for each in the code of 1.2, at about 446689f5.
The verdicts are model-labelled. **None was shown to hide a fault of the server that the promises don't state as a limit.** Many rows were only read, and say so.

## What the simulator excuses
A copy of the judge logged each use of an excuse in seeds 1 to 3,000. A waiver lasts for the rest of its world's run.

| waiver | seeds that set it | seeds in which it excused something |
| --- | ---: | --- |
| UIDVALIDITYs | 1,191 | Not counted. |
| Changes | 978 | Deleted mail came back in 187, and in 276 with numbers waived too. A change was undone in 162. The deletions are [traced below](#the-deleted-mail-that-came-back). |
| Numbers | 887 | A new UIDVALIDITY in 44, a low modseq in 17, a low UID in 10, a counter that fell in 3, a wrong cache in 1, and a UID for two messages in 1. |
| Mail | 375 | None that needed it, nor in 5,200 more seeds. |

- A view lacked acknowledged mail in 16 seeds. In 14 the simulator had damaged that message's entry, 1207 follows a `resume`, and 703 an unnoticed rollback. No run ended with such mail missing.
- Seeds 1636 and 3547 give one UID to two messages, after a rollback with the witness that nobody noticed. The promises state that limit.
- So about a third of the seeds judge neither numbers nor deletions from some point on. **That is the widest blind spot left.** A waiver should cover only what was done before the pair was whole again.

## The deleted mail that came back
Another copy of the judge noted each such message's deletion, the waivers in force, and the disks that had been put in. It ran 28,158 fresh seeds, of which 3,144 had one. We read six traces. None is a new bug.

| seeds | what had happened | verdict |
| ---: | --- | --- |
| 3,122 | The act in which no disk is sound. An older copy or a replaced machine brought it. | Limit 5, and [O9](../bugs/O9-right-disks-emptied.md) where it stays. `judge.Lineage` judges that act, and waives nothing. |
| 17 | Both disks were lost in a storm, one for a copy from before the deletion. The pair knew of the gap. | Limit 5. |
| 4 | A machine was rolled back with its witness, and served alone. None was there at the end. | Limit 3. |
| 2 | Such a machine deleted it, and was admitted. We read one of the two. | [admit](../bugs/admit-drops-acknowledged-changes.md). |

No deletion had been made after the pair was whole again. So the judge now waives none of those, nor any change to mail that has come since. Numbers are still waived to the end of a run.

## The rows
| row | excuse or blind spot | today | does it hide a fault? |
| --- | --- | --- | --- |
| 1 | K82's loss | Gone. | It did. [K82](../bugs/K82-the-judge-wanted-a-proposal-from-a-backup.md) is fixed. |
| 2 | A waiting proposal's body is never collected | There. | Not by reading: `takable` looks for the body when its turn comes. `TestThePeerTakesNoProposalWithoutItsBody` tests the server. |
| 3 | Any `resume` excuses any refusal; an unnoticed rollback excuses all | **Narrowed.** Only the side that was resumed may be refused, and mail that a disk holds must end in a folder. | No: 8,200 seeds needed neither. The other waivers are above. |
| 4 | K80, K81, `mayKeep`, `NameRaised`, E6 | There. | Not by reading: each follows a stated rule, or allows only a tombstone. In 3,000 seeds E6's was used 4 times, `NameRaised` and an adopted tombstone once each, and K80's and K81's never. |
| 5 | Mutations that no seed catches | Both now name a test of the rules. P70, P71 and S55 have tests of their own. | Not run. Why no seed found S55 is still unknown. |
| 6 | Replayed seeds have changed course | There. | **The seeds of K80 and K81 no longer reach their excuses,** so those two tests show nothing. The others were not tried. |
| 7 | K5; no aliases, `store` or `replica` | There. The judge knows which double a side showed at a deletion, but not what the client saw. | Unknown. Only stories and real servers cover these. |
| 8 | The checker imports only with `--more` | There. | Unknown: an import's last run is still never under its faults. Not run. |
| 9 | `make check` uses `-busy` | There, as CI's machine is loaded. | Not in one run without it: 8,230 requests held, D16 and D25 too. |
| 10 | The doctor missed two lies | There. | Probably not. It falsifies only a round's first 60 answers, and a fault may excuse them all. Not run. |
| 11 | Waits that nobody judges | `bench dense` now says `missed`. The rest is unchanged. | **It can hide waits.** A choked link excuses every wait, a delivery's too, and `KnownBug` accepts any length. |
| 12 | The senders' test repeats after a 454 | There. | No: in three runs no login needed a repeat once a side was paused or killed. It would still miss such a fault. |
| 13 | The upgrade; open outcomes; hung disks | The upgrade is from 392500eb. An open outcome is a skip. Chaos still excuses unkept deleted mail after a hung disk, as after a full one. | None of the 8 default seeds skips. **The hung disk's excuse could hide a loss of deleted mail,** and was not tried. Nor was P1's variant. |
| 14 | A backup rereads a sixtieth | There. | It is the stated limit of D54. |
| 15 to 19 | Tests that were flaky, or are looser on time | Not run again. | Their causes are still untraced. |
| 20 | "The server ended by itself" in a power cut | **Mended:** the checker expects the end before it cuts the first disk. | No, it was a false alarm. The mend was compiled, and not run under power cuts. |
| 21 | Single failures with no log | Not run again. | Unknown. |
