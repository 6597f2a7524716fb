# The promises, at release 1.2.0

The release's server is that of 737bb383. Every node was its own process on one machine, whose load was 40 to 90 on 32 cores. Every run on that server is counted. The causes are model-labelled.

**No run under load lost live mail beyond the promises' limits, or gave one UID to two messages. One doubled five messages: [LK1](../bugs/LK1-one-move-on-both-sides-makes-two-copies.md), which is new and open.**
A promise that held here is still broken by [the open bugs](../../docs/known-issues.md), as random load seldom meets them. Nearly every independent test before this one found new bugs, so expect more.

## Under load
[The checks](load-1.2.md) are those of test/check, none with `-busy`.

| run | seed | requests | result |
| --- | --- | ---: | --- |
| all faults | 48410 | 221,538 | Passed. |
| a disk lost whenever status says safe | 48411 | 109,990 | **Failed D51.** After a disk was lost in mid-catch-up, two exports said that they lacked three messages, and exited with an error. The two that we looked at were deleted mail. [Traced](load-1.2.md#exports-that-lack-deleted-mail): it is the limit of one disk. |
| scripts and sharing in catch-ups | 48412 | 72,515 | **Failed D22 once**, as in CK3. |
| logins that are shut out | 48413 | 14,929 | Passed. |
| holds and moves in a fleet | 48414, 258434 | 1, 1 | Broke off twice at the first login, which 1.1.0 refused, as it had started on an empty directory. The check now fills that first. |
| the same | 306444 | 18,828 | Every held message was there, and no purged one. **Failed D34 twice:** after an old disk, a move back kept waiting, as the pair "still holds a copy" with no messages. The runbook's cure is `--discard`, which the check never gives. It was [VB1](../bugs/VB1-held-mail-was-copied-into-an-account-that-had-left.md), and has been fixed since. |
| an upgrade from 392500eb, with a backlog on both sides | 48416 | 27,029 | **Failed D16 once:** a bulk APPEND took 3.1 s. All else held. |
| `twinlab chaos --faults all --timing` | 48415 | 46 faults | **Failed, by LK1.** The longest wait was 2.1 s. |

Data folders and backups of formats 4, 5 and 6, and 1.1.0's off-site copy, opened whole.
Seven of 200,000 fresh seeds failed. **Most are not traced to the end, and one may be a lost or revived message.**
[The seeds and mutations](the-last-seeds-of-1.2.md), and [the costs](cost-of-1.2.md), have their own pages. The costs are of earlier commits.

## The finders' scripts
Of 382, each run once, 352 held. That includes the first scripts of ten bugs that are only partly fixed, whose rests have others in test/known.

| the other 30 | why |
| --- | --- |
| 22 | They are open bugs. |
| RC9, SB7 | They are limits, by a decision. |
| RB6, RB7 | They follow a step of the manual that has been corrected. |
| UP1, UP7 | They need a link with 1.0.0, or an older release on upgraded data. |
| AC19 | Its token lacks the mark that L41 now demands. With a scope it holds. |
| FB3 | It waits for OK, and status warns of a message in quarantine. Its page says so. |

## Promise by promise
One more run of [the second record](second-record-1.2.md), whose author wrote none of the server. Only its quiet part judges waits.
Its one breach was a delivery that got 451 after 2.5 s, at a cut in mid-catch-up. That is the reply of [the gate for accounts](../accounts-gate.md), but we did not trace it.

| promise | observations | in that record | broken above |
| --- | ---: | --- | --- |
| B1 | 449,597 | held | |
| B2 | 29,261 | held | |
| B3 | 833,202 | held | LK1 in `chaos` |
| B4 | 4,866 | held | |
| B5 | 1,809,130 | held | |
| B6 | 812,651 | held | |
| B7 | 807,035 | held | |
| B8 | 738,648 | held | |
| B9 | 218,613 | **broken once** | |
| B10 | 6,452 | held | |
| B11 | 523,172 | held | |
| B12 | 1 | held: 3,000 mailboxes | |
| B13 | 807,035 | held: not the metadata's size | |
| D1 | 449,597 | held | |
| D2 | 834,842 | held | |
| D3 | 26,784 | held | |
| D4 | 833,202 | held | LK1 in `chaos` |
| D5 | 4,866 | held | |
| D6 | 1,809,130 | held | |
| D7 | 812,651 | held | |
| D8 | 309,886 | held | |
| D9 | 523,172 | held | |
| D10 | 10,155 | held | |
| D11 | 807,035 | held | |
| D12 | 738,648 | held | |
| D13 | 426,390 | held | |
| D14 | 3,099,912 | held | |
| D15 | 218,613 | **broken once** | |
| D16 | 21,065 | held | 3.1 s in the upgrade |
| D17 | 29,261 | held | |
| D18 | 6,452 | held | |
| D19 | 1,713,378 | held | |
| D20 | 70 | held | |
| D21 | 449,068 | held | |
| D22 | 381,816 | held | CK3 in the catch-ups |
| D23 | 123,452 | held | |
| D24 | 292 | held | |
| D25 | 11 | held | |
| D26 | 650 | held | |
| D27 | 4,520 | held | LK1 in `chaos` |
| D28 | 4,263 | held | |
| D29 | 34,819 | held | |
| D30 | 29,073 | held | |
| D31 | 332,826 | held | |
| D32 | 93,685 | held | |
| D33 | 37,625 | held | |
| D34 | 87,196 | held: not the delays | |
| D35 | 2,335 | held | |
| D36 | 7,592 | held | |
| D37 | 547 | held | |
| D38 | 332 | held | |
| D39 | 1,619 | held: only limits on input | |
| D40 | 34,484 | held | |
| D41 | 1,357 | held | |
| D42 | 3,298 | held | |
| D43 | 9 | held | |
| D44 | 6,713 | held | |
| D45 | 30,538 | held | |
| D46 | 27,108 | held | |
| D47 | 8,314 | held | |
| D48 | 209 | held | |
| D49 | 18,455 | held: not the throttle or what is on disk | |
| D50 | 92 | held | |
| D51 | 57,040 | held | the run at "safe" |
| D52 | 14,996 | held | |
| D53 | 41,867 | held: a folder, no bucket | |
| D54 | 189 | held | |
| D55 | 26,736 | held | |
| D56 | 29,906 | held: not reused UIDs | |
| D57 | 332,826 | held | |
| D58 | 44 | held | |
| D59 | 5,015 | held | |
| D60 | 22,020 | held: not the waits | |
| D61 | 11,816 | held: not its status | |
| D62 | 19,719 | held: from 1.1.0 | |
| D63 | 22 | held: status, verify and backup | |
| D64 | 1 | held: only the critical status | |
| D65 | 398 | held: not the .deb | |

## A test that failed now and then
`TestAFailedSyncStopsTheServer` runs on the real clock, with a lease of 500 ms. Among the stories that fill the cores, its healthy side once refused a read.
A side that stands still for half a lease waits a whole one again, by design. Pauses of 320 ms in each 520 gave that same refusal in all four of its cases, so we infer that cause.
The test is unchanged, and now runs with those that get the machine to themselves.
