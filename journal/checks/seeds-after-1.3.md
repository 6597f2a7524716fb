# Seeds after 1.3

Every seed that was known to fail is traced here, and the judges' widest excuses are narrowed. Labels are model-labelled. Replay a seed with `twinlab sim --replay SEED`.
**Three still fail,** by two open bugs: [SD7](../bugs/SD7-a-second-run-that-stops-where-the-first-was-last-heard.md) and [SD10](../bugs/SD10-a-returned-messages-deletion-went-with-a-lost-disk.md).

## What was played
| what | first seed | played | failed |
| --- | --- | ---: | ---: |
| `TestTheSameStepsEndInTheSameMailboxes`, at b65d9ff1 | 9500000000 | 100,000 | 0 |
| `TestTheSameAttemptsEndInTheSameFolders`, which takes even seeds | 9600000000 | 100,000 | 0 |
| `TestSeats` | 9700000000 | 100,000 | 0 |
| Whole seeds, at b65d9ff1 | 9400000000 | 10,000 | 2 |
| Whole seeds, with the narrower excuses | 9400010000 | 6,000 | 8 |
| Whole seeds, with SD8's fix too, on later commits | 9400016000 | 38,000 | 11 |

The first two stories check that the same clients' steps end in the same mailboxes: on a plain link, behind a backlog, over links that are cut half way, or from a stand-in.
The one of attempts is new. With the rules of 1.3.0, 24 of its first 200 seeds fail. Neither mixes a delivery's attempts with moves: only `TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy` does, with no link.

## The server's faults
| seeds | bug |
| --- | --- |
| 2713 | [SD6](../bugs/SD6-a-waiting-client-kept-a-uidvalidity-through-two-old-disks.md), fixed. The old excuses hid it. |
| 2892, 9400012213, 9400012643, 9400012989, 9400013183, 9400013436, 9400014535 | [SD8](../bugs/SD8-a-new-disk-raised-a-uidvalidity-that-had-outlasted-a-gap.md), fixed. Likewise. We read the first. The others pass once both fixes are in. |
| 9400000380 | [SD9](../bugs/SD9-an-overruled-move-ended-in-a-folders-earlier-identity.md), fixed. |
| 7400006547, 9400012832 | SD7, open. |
| 9400046832 | SD10, open. It is a story of the same steps, within a whole seed. |

## The checks' faults
Seeds from 8100000000 to 8299999999 have changed course. So we made the same change to the judge at c382a87f, where they fail without it and pass with it.

| seeds | what happened | the check |
| --- | --- | --- |
| 5400000701, 7300000016, 7400005016 | The directory went back, every later disk was lost, and the operator overruled the record in favour of a replaced machine. That is limit 5. | It counts as a fork unless no disk that can serve stems from the later couples. |
| 7100001316 | A deletion was only on a snapshot, which was admitted with its changes dropped. | A change that `admit` has dropped is not owed. It must not have crossed. |
| 7500001189 | A side met its peer on an empty folder, got its disk back, and served alone. [DR3](../bugs/DR3-a-real-side-refused-after-half-a-meeting.md) says why that is just like a clone. | A disk that follows an empty folder, or lacks its witness, may be refused if it has served before the peer stored a meeting with it. |
| 9300002011, 5600138048, 7100003243, 14438 | The same, after half a meeting. They pass today, and we did not go back to their commits. | The same. |
| 7100003074, 9100005514 | Both sides had made a folder, the lost one under a higher UIDVALIDITY. The rebuild changes it once, as docs/imap.md says. | Only such a folder may change. |
| 7300001475 | The slow side led, and had just shown UIDs. That is limit 4. | A read may wait one more sync, only if that side's mark was live meanwhile. A delivery may not. |
| 7400005381, 6100009233 | An entry that gives no right has another stamp after each way to rebuild, as a side forgets one that a revocation from all covers. | That stamp is left out. The revocations are still compared. |
| 9400001939, 8100030508, 8200021762, 8200074914 | A double was dropped while the other side deleted the copy that was kept. The double was rightly rescued. | It allows that for a delivery that was filed in two folders. |
| 9400031314 | A side was rolled back, and numbered its lines anew. Its peer had a notice from the earlier run, on a link that was still draining. | A notice counts for the process that sent it. |
| 9400040875, and by its description 5700143110 | By the log the old disk rescues a message too, from a record that knows of an overruled move. | That move is left out, for a rescued copy only. The sides must still end with the same moves. |
| 9400046393, 9400048912, 9400050210, 9400051549, 9400052854 | A RENAME saved mail from a DELETE. The simulator took the DELETE for an EXPUNGE, as its last message had never crossed. We read the first two. | It goes by any of its messages. |
| 9400045445, 9400051085, 9400052365 | A dropped double's tombstone is marked as made apart after one way to rebuild, and not after the other. That only makes `undelete` more careful. | The mark is left out, for doubles only. Only the second still reached its case when we tried that. |
| 8200052965 | A MOVE within one folder saves no double. | Such a move is no longer taken for one that does. |
| 8100044923, 8100045744 | A backup had a deletion, and the judge gave it an earlier date. | Each backup has its own date. |
| 9400011909, 8200023543, 8200080986, 8200098106 | A copy-only link opened while packets were still held up for a lease, and so lapsed just as the act began. | The act waits for a link. |

**Not mended:** in 8200002635, 8200034216, 8200032921, 7300002269, 5700176171 and 6200011345 the two ways to rebuild differed, in a stamp, a modseq or the count of deleted mail. In 5600172348 a tombstone stayed.
All pass today, but only as their course has changed, so each may come again. We replayed the first three at c382a87f: one differs in the stamp of its arrival, one in that of a move there and back, and one in a count of bodies.

## The excuses that stay
An excuse for numbers, or for a new UIDVALIDITY, used to last to the end of a run. It now ends when both disks are whole, any damage is scrubbed, and each side has all of the other's changes.
After that it covers only comparisons with what was shown before. In seeds 1 to 500, the share of views that are shown under one fell from 18.8% to 4.4% for numbers, and from 27.4% to 6.3% for UIDVALIDITY.

| what is excused | after | the limit, in docs/limits.md |
| --- | --- | --- |
| Numbers | A rollback that serves alone, or that neither witness nor peer can know of | 3: a whole machine is rolled back |
| Numbers | A third loss during a rebuild; an override and another loss | 5 |
| Numbers | Damage that the simulator does to an entry, until the scrub | None: the real store has checksums, so this stands for a bug |
| Any UIDVALIDITY | Two lost disks at once; `resume` | 3: both disks were lost or old |
| One folder's UIDVALIDITY | Its RENAME, DELETE or second CREATE; running out of UIDs; outrunning its allowance | 3 and 7 |
| Changes, to the end of the run, but for deletions and new mail after the repair | Two lost disks at once; `resume`; a rollback | 1 and 5 |

**Wrong guesses.** We ended a folder's excuse at the first rest, but its cause may come later, on a disk that turns up. So a hand-over opens those again that were open at the loss.
And we read "few UIDs are left" from the records alone, which are empty for a moment while an account moves.

## Other checks that were narrowed
| check | before | now |
| --- | --- | --- |
| test/check, a delivery that the other side lacks for a lease | Any side that was down excused it, and with `-busy` every delivery was excused. | Only a broken link, a frozen side or a measured stall. With `-busy`, also a request that waited 50 ms just then. |
| The history's judge, the same | Any overlap with a pause. | The pause must have lasted half of the shortest silence. |
| test/check's L1 | One unanswered message allowed any number of lost bodies. | One each. |
| chaos, deleted mail | A hung disk excused its loss. | Only a full one does. |
| healsim | After a restore, any declaration by a side that had ever made one. | Only that of the same machine. |
| The simulator's `Collected` | A writer that lodged no body excused itself. | The reader must have freed that body. |
| `TestSeeds` | | It demands that a drill's machine takes over in some seed. |

Five runs of test/check with 79,000 requests, and two minutes of chaos with hung disks and pauses, passed with these. `TestMailThatFindsTheLinkFullOutlastsItsDisk` has the case that the stories of slips avoid.

**Still loose:** `RescueFollowed` and `replaceQuietly`; the race of a visit with the slips, which no test shows; and the history's judge, which has no STATUS, SEARCH or conditional STORE. test/check judges those three.

## Three earlier scripts whose set-ups had broken
Each holds on real processes once its set-up is mended, with its assertion as it was.

| bug | what had changed | the project's test |
| --- | --- | --- |
| BK6 | The stand-in beside the witness saves the bodies that it meant to lose. It holds with `stand_in_folder_size = 0`. | `TestTwoSidesCopiesGiveEachMessageOnce`, of the step that doubled them |
| OP12 | `admit` wants `--keep-changes` or `--drop-changes`. It holds with each. | `TestAnAdmittedMachinesLocksHoldsAndRevocationsStay`, with the second |
| OS4 | It looked for a function's name in a stack dump, and that has moved. | `TestAScourEndsOnlyOnceNoSnapshotOrManifestKeepsWhatWasDeleted` |
