# One delivery, one identity

**The problem.** A retry is known by its identity. Mail lost that when it was restored (BK9) or released (OP7), and the two sides could choose different ones (RP5).

| option | |
| --- | --- |
| A restore leaves a tombstone under the first identity. | It would delete the original, if the lost disk turned up. |
| A delivery also looks under the identity that a restore would give it. | That copy's window begins at the restore. So the same bytes, sent anew just after old mail was restored, would be thrown away. |
| **A memo names the stand-in, and has the first attempt's date.** | Chosen. `Delivered` looks there last, so every caller does. Memos already cross, expire, and move with their account. |
| For RP5, a side reuses the identity of a tombstone that it might have pruned. | Its age stands still while it is down, so it can't tell. |
| **For RP5, two identities of one chain with about the same date are doubles.** | Chosen. It shares the doubles' limit: a copy that a client has moved stays. |

## A script's copies
A script's copy of mail for `user+Folder@` never had the delivery's own identity, and a copy in a folder that was made again had another than one in the first. The sides then dropped one of two, but only
while both were as filed. A move, a rename or a deletion before they met left both, or brought the mail back (KN11, KN14, KN15).

| option | |
| --- | --- |
| Let a deletion of either copy take the other, and drop a double whose twin was moved. | Not built. A side may have shown both, and its user deleted one to keep the other. |
| Name each copy after the name that the script asked for. | Not built. A folder that one side has renamed would get two. |
| **Make no double.** The copy in the folder that needs no script has the delivery's own identity, and any other is named after the first folder of its name that was deleted in a row before it. | Chosen. A folder that the peer has yet to store is left out of the first rule: the peer files that mail in INBOX, and deleting it there must not take ours (K5). |

The first version looked for a double only under this side's idea of that first folder. But the peer's mail can bring a deleted folder back, so it now looks under the last few.

It also used the new identities beside 1.1.0, which made doubles of attempts that both sides had filed alike (SB1). A side now keeps the old ones until it has met a peer that has the new.

Doubles still arise until then, in a folder that both sides made while apart if only one has a script, and in a default folder that was made again. They are dropped as before, with the same limit.
A repeat that meets its first delivery only after a partition of over a retry window is now one message here too, as it always was without scripts.
