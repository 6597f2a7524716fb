# A review before the release

Somebody who wrote none of it read what had changed from 6db2989 to 6a49c59, looking for lost, doubled or misnumbered mail, wrong answers, access without a right, and hangs.

## Two faults, both fixed
- **An acknowledged delivery could be lost by damage to one file.** It was spared its [second copy](../damaged-metadata.md) once the peer had its fact, though the body might still be crossing.
  But only against that copy does a log that is cut short show as damage. So the side passed for an old disk, and nobody looked for the body. Now the peer must have every body too (`TestADeliveryWhoseBodyThePeerLacks...`).
- **An APPEND or COPY that had been made could get `NO [UNAVAILABLE]`**, as when a side that was being rebuilt lost its link just then. A client would send it again. It now gets BYE (`TestAnAppendThatWasMade...`).

A reader that sees part of a large MULTIAPPEND for a moment is no fault. RFC 3502 asks only that one which *fails* leaves nothing, and [imap.md](../../docs/imap.md) tells of it. To hide it, the log would need to know where a change ends.

## What found nothing
| | |
| --- | --- |
| The simulator, with the ledger's caches, pages and pruning shrunk to a few records, as its accounts never fill the real ones. | 71,000 seeds. |
| The same with two other ratios of chunk, part and slice. | 57,000 seeds. With a window of four changes, one kept a client for 0.7 s. We did not look into that. |
| Real servers under kills, cuts and emptied disks. On both sides, clients moved, copied and flagged thousands of messages at once, pipelined APPENDs and STOREs, and kept QRESYNC caches. | Eleven runs of two minutes or more. In four, the collector had bodies that kept dying and coming back. |

Mail that the two sides moved to different folders, one of them in another account, ends in both. That is by design, and is now documented.

## The tests that lost lines
| | was it less strict? |
| --- | --- |
| `scenario`: a delivery at the cut is counted on each side apart. | Rightly, as [no protocol can do better](../three-uids.md). But that let through four UIDs. It is now excused just one, and the judge has a test. |
| The window's tests, which moved to `peer`. | In two things, both restored: that a false report ends the link, and that requests of one length leave by age. Their limits are the same. |
| `FuzzReadFrame` | Yes: any input with a certain byte passed. It now compares each frame with its pieces. |
| `TestARequestDoesNotQueueBehind...` has smaller pushes. | No, as the old ones are no longer all sent. It now shows that its count can be reached. |
| The benchmarks' tests start fewer pairs at once. | Only on fewer than 15 cores, and no pair's load or checks changed. But it was done [after a failure](two-cores.md) whose cause is still there, as a known failure. Not restored. |
| `test/moves` runs fewer tests at once, and `make test` allows a package 20 minutes. | Not in what they check. |
| The simulator's judge lets a contested side leave out what crossed on the new link. | Yes, by the same decision, which is listed as a known failure. It takes the server's word for that state. The history checker makes no new exception for it. |
| The simulator's client reads through `Restamp` and `Survey`; the edits in `mutation_test.go`. | No. The server reads so too. We ran 14 of the mutations, chosen from those that changed or that the judge's change bears on, and each was caught. |
| `merge/testdata` | No. Two scenarios expect other exact numbers after both disks were old, under a new UIDVALIDITY. |
| `TestACutBetweenTwoParts...` lets other mail be hidden. | A little, as facts now cross before bodies. It checks the deleted message more directly. |
| `chaos` took any missing folder of its filtered or shared mail for an empty one. | Yes. Again only the one that a script may never have made can be missing. |
| `history` expects no UID from a folder that is deleted before the reply. | Rightly. It needs an overlapping DELETE of that very name, and has tests both ways. |
| `bench bully`: the attacker is a process of its own, and reconnects. | No. The limits and the answers that it accepts are the same, and `names` expects one more. |
