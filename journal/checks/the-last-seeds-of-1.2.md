# The seeds that failed before 1.2

Thirteen of some 170,000 failed. Four were the server's fault: 6100000225 is [SM6](../bugs/SM6-a-double-that-the-peer-had-poured-stayed.md), 4400000619 is [SM4](../bugs/SM4-one-side-kept-the-other-attempts-date.md), and 5000001033 and 5500018078 are
[SM5](../bugs/SM5-a-new-account-that-refused-a-snapshot-never-joined.md), whose page also has 5000024235. The verdicts on the rest are model-labelled.

| seed | it said | cause | change |
| --- | --- | --- | --- |
| 10536 | A delivery went by old records. | The peer took mail, was admitted, and then answered. That mail had crossed, with no line. | The check goes by the disk's birth at the write, and not at the answer. |
| 5500018340 | The two rebuilds differ. | The rebuild dropped a double. The log brings that first, so the new disk had it as deleted mail. | It counts among the passing copies, as one that was dropped before does. |
| 5500093620 | A line had no second copy. | The rebuild had set its message aside. The line made and deleted nothing, and would never cross. | The check passes over such lines. |
| 5500066405 | A deleted message came back as a repeat. | Both clocks had been wrong by the same 1,000 hours. And the first delivery's age was 39 s after 29, as ages leap between acts. No real age can outrun the time. | The time of day leaps with the ages. |

Seeds 14438, 6200034895, 6200011345 and 6100009233 [still fail](#the-seeds-that-still-fail), and so does 5500018340 again, since SM6's fix.
After the fixes of SM4 to SM6, 57,119 fresh seeds passed.

## The run at be361dda
Six of 200,000 seeds failed at be361dda. None lost mail that no user had deleted, doubled any, or reused a UID.

| seed | it says | what happened | now |
| --- | --- | --- | --- |
| 5600042542, 5600193769 | A side takes itself for a snapshot with its memory. | The simulator noted a position as told when its frame left, two syncs late, and the side crashed. The store notes it when it is read. We read the first. | Both pass. |
| 5600121077 | A right is missing. | The server's fault: [SD2](../bugs/SD2-a-renamed-twins-revocation-undid-a-later-grant.md). | Passes. |

The other three still fail: 5600138048, 5600159775 and 5600172348.

## The mutations
`make mutations` caught 135 of 137 by seeds, and all 57 that have a test of their own. One of the other two no longer compiled. Without the second rule, 139 of 10,000 seeds never converge, and none doubles mail,
as its row expected. That is so with and without the leap in the time of day. Both rows are brought up to date, and are caught.

Seven rows are new, for SM4 to SM6, CT2, EA2, KC2 and KC6. These late rules have no row: KC1's, KC3's, and those of a volume's gap and of an import's rights.

## The later runs
A fix was undone after that, so 200,000 more seeds ran at 737bb383. Seven failed. Seed 5700127552 was the server's fault, and passes now:
it is [SD1](../bugs/SD1-a-move-on-a-resumed-disk-lost-to-a-deletion.md), in which a deletion took a message that had been moved.

With SD1's fix, one of 11,000 fresh seeds failed: 7100003243, which fails without it too. With SD2's as well, 10,000 more passed.
After the fixes of CY10, CY11 and RY1, one of another 10,000 failed: 7300002269, which fails without any of these.

## The seeds that still fail
One shows an open bug. In the others we found nothing that breaks a promise, but we left them rather than give the checks more exceptions. These verdicts are model-labelled.

| seed | it says | cause |
| --- | --- | --- |
| 5700171254 | A UID appears below a UIDNEXT that was shown. | **A wrong answer, which fits [K9](../bugs/K9-withdrawn-uid-returns.md).** Side a lost its machine twice in 2 s, and served alone in between. Two messages that it lacked then are back under their first UIDs. |
| 6200034895, 5600159775, 5700160710, 5700191995 | Acknowledged mail is missing. | Both sides filed one delivery, in twins, and one dropped the double. The other renamed its twin, and moved the double to the folder that it was in. By promise 4 that is no move, but the judge of doubles takes it for one. In the first two a user expunged the copy that was kept, and in the others nobody did. To rescue the double would revive deleted mail, or leave a delivery twice. `TestAMoveThatGoesNowhereRescuesNoDouble` has both outcomes. |
| 5500018340, 5700057310 | The two rebuilds differ. | The log brings a double before its drop, so the new disk drops it too. Its tombstone then names the copy that was kept, as only a dropping side's does. Nothing else differs. |
| 5700143110 | The same. | The sound side has a rescued copy. By the log the old disk rescues it too, from a record that has also heard of the peer's earlier move. That adds the earlier move's stamp. The last move, folder and flags are the same. |
| 5700176171 | The same. | By the log, 303 messages get their UIDs in two parts of a long verdict, and so two modseqs. A snapshot numbers them at once. |
| 6200011345 | The same. | Side a set `\Deleted`, took it off and set it again. The old disk's later move left that mark behind. The log still brings the line that took it off, so a record of that stays. Both show the flag off. |
| 6100009233 | The same. | The sound side changed an entry of an access list, and then revoked all rights in that folder. The old disk brought its own entry back, with the earlier stamp, and only the log brings the later one. It gives no right either way. |
| 7300002269 | The same. | **Not traced.** The rebuilt side keeps four deleted messages for `undelete` by the log, and three from a snapshot. Its folders are the same. |
| 14438, 5600138048, 7100003243 | An honest side is turned away. | It had gone back to a copy with no witness. It stored a meeting that its peer never finished, and the check then forgets that it was rolled back. The refusal is limit 3's, and a drill's copy could have the same records. |
| 5600172348 | A tombstone stays. | The simulator took its "earlier state" of an account between two slices of a move, and later moved that half-built copy, as no server does. Its UIDNEXT was ahead of its mail, so the next pass brought a pinned message without the record of its delivery. The check allows such a tombstone only for a delivery. |

## The same seeds with the rules of 1.3
Eight of the 16 pass once [retries](../repeats-in-doubt.md) and [moves](../crossed-moves.md) have their new rules. That proves little, as a run may take another course. These verdicts are model-labelled.

| seeds | now |
| --- | --- |
| 6200034895, 5600159775, 5700160710, 5700191995 | They pass. A delivery with one copy makes no double any more, but the judge could still misread one with several. |
| 5500018340, 5700057310, 5700143110, 14438 | They pass, though nothing was done about their causes. |
| 5700171254 | It fails, by K9. It is the only one in which a client gets a wrong answer. |
| 7300002269 | It fails. The sound side had expunged two messages that the old disk had carried to Trash, and later deleted Trash. The two ways to rebuild keep different records of deleted mail, probably the originals or their rescued copies. We did not confirm that. The folders are the same. |
| 5700176171, 6200011345, 6100009233, 5600138048, 7100003243, 5600172348 | They fail as before. |

With those rules, 12,000 fresh seeds from 8100000000 on passed.
