# The seeds that failed before 1.2

Thirteen of some 170,000 failed. Four were the server's fault: 6100000225 is [SM6](../bugs/SM6-a-double-that-the-peer-had-poured-stayed.md), 4400000619 is [SM4](../bugs/SM4-one-side-kept-the-other-attempts-date.md), and 5000001033 and 5500018078 are
[SM5](../bugs/SM5-a-new-account-that-refused-a-snapshot-never-joined.md), whose page also has 5000024235. The verdicts on the rest are model-labelled.

| seed | it said | cause | change |
| --- | --- | --- | --- |
| 10536 | A delivery went by old records. | The peer took mail, was admitted, and then answered. That mail had crossed, with no line. | The check goes by the disk's birth at the write, and not at the answer. |
| 5500018340 | The two rebuilds differ. | The rebuild dropped a double. The log brings that first, so the new disk had it as deleted mail. | It counts among the passing copies, as one that was dropped before does. |
| 5500093620 | A line had no second copy. | The rebuild had set its message aside. The line made and deleted nothing, and would never cross. | The check passes over such lines. |
| 5500066405 | A deleted message came back as a repeat. | Both clocks had been wrong by the same 1,000 hours. And the first delivery's age was 39 s after 29, as ages leap between acts. No real age can outrun the time. | The time of day leaps with the ages. |

**Seed 14438 still fails.** Side b comes back with no witness, on a copy that lacks two syncs which changed no mail. It stores a meeting, but a crashes first, and b serves alone. Then a turns it away until `admit`.
The check forgets at b's half of that meeting that b was rolled back. The refusal is limit 3's, and a drill's copy could have the same records, so we changed neither the server nor the check.

**So do these four**, which we left rather than give the checks more exceptions.

| seed | it says | what happened |
| --- | --- | --- |
| 6200034895 | Acknowledged mail is missing. | Side b dropped a's copy as a double, and its user expunged the other. On a the folder was renamed, and the copy moved to the folder that it was in. That is no move, so the deletion wins. The judge of doubles takes it for one. |
| 6200011345 | The two rebuilds differ. | One keeps the record that `\Deleted` was taken off a message, and the other has none. Both show it off. Where it comes from was not traced. |
| 6100009233 | The same. | An entry of an access list has another stamp of its last change. Its rights, and the stamps by which they merge, are the same. Not traced further. |
| 5500018340 | The same, again, since SM6's fix. | By the log the new disk now drops that double itself, so its tombstone names the copy that was kept. A snapshot brings only the peer's tombstone. Nothing else differs. |

After the fixes of SM4 to SM6, 57,119 fresh seeds passed.

## The run at be361dda
Six of 200,000 seeds failed at be361dda. None lost mail that no user had deleted, doubled any, or reused a UID.

| seed | it says | what happened | now |
| --- | --- | --- | --- |
| 5600042542, 5600193769 | A side takes itself for a snapshot with its memory. | The simulator noted a position as told when its frame left, two syncs late, and the side crashed. The store notes it when it is read. We read the first. | Both pass. |
| 5600121077 | A right is missing. | **Probably the server's fault.** Apart, a revoked a right in its twin, renamed that, and granted the right in the other twin. By reading, b had merged the two, and passed the revocation on before the rename came. So the guest must be given it again. | Fails. |
| 5600138048 | An honest side is turned away. | As 14438: it had been rolled back, and a meeting broke off. | Fails. |
| 5600159775 | Acknowledged mail is missing. | Step for step as 6200034895. | Fails. |
| 5600172348 | A tombstone stays. | A disk was lost in a move, and an old one came back. A message that the move then dropped left a pinned tombstone. No client sees it. Why it was pinned was not traced. | Fails. |

## The mutations
`make mutations` caught 135 of 137 by seeds, and all 57 that have a test of their own. One of the other two no longer compiled. Without the second rule, 139 of 10,000 seeds never converge, and none doubles mail,
as its row expected. That is so with and without the leap in the time of day. Both rows are brought up to date, and are caught.

Seven rows are new, for SM4 to SM6, CT2, EA2, KC2 and KC6. These late rules have no row: KC1's, KC3's, and those of a volume's gap and of an import's rights.

## The run on the final core
A fix was undone after that, so 200,000 more seeds ran at 737bb383. Seven failed, and still do. Few are traced to the end.

| seed | it says | what the trace shows |
| --- | --- | --- |
| 5700160710, 5700191995 | Acknowledged mail is missing. | A double was dropped while the other side renamed its folder, and moved it to where it was, as in 6200034895. In the first, the other copy is there at the end. We did not follow the second's. |
| 5700171254 | A UID appears below a UIDNEXT that was shown. | **A wrong answer, which fits [K9](../bugs/K9-withdrawn-uid-returns.md).** Side a lost its machine twice in 2 s, and served alone in between. Two messages that it lacked then are back under their first UIDs. |
| 5700127552 | The two rebuilds differ. | **Not traced, and it may be a lost or a revived message.** After a lost disk and a `resume`, only the log leaves one more message in Trash. Its record looks like a rescued copy's. |
| 5700057310 | The same. | As 5500018340: only the copy that a double's tombstone names. |
| 5700143110 | The same. | One message has the stamp of an earlier move in one, and not in the other. Not traced. |
| 5700176171 | The same. | The differences that we read are modseqs, higher by one through the log. Not traced. |
