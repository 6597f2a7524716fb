# One delivery, one identity

**The problem.** A retry is known by its identity. Mail lost that when it was restored (BK9) or released (OP7), and the two sides could choose different ones (RP5).

| option | |
| --- | --- |
| A restore leaves a tombstone under the first identity. | It would delete the original, if the lost disk turned up. |
| A delivery also looks under the identity that a restore would give it. | That copy's window begins at the restore. So the same bytes, sent anew just after old mail was restored, would be thrown away. |
| **A memo names the stand-in, and has the first attempt's date.** | Chosen. `Delivered` looks there last, so every caller does. Memos already cross, expire, and move with their account. |
| For RP5, a side reuses the identity of a tombstone that it might have pruned. | Its age stands still while it is down, so it can't tell. |
| **For RP5, two identities of one chain with about the same date are doubles.** | Chosen. Unlike a script's copies they can never both be meant, so no side shows both, and a move or deletion of either counts for the one that stays. |

## A script's copies
A script's copy of mail for `user+Folder@` never has the delivery's own identity, and a copy in a folder that was made again has another than one in the first. The sides drop one of two, but only
while both are as filed. A move, a rename or a deletion before they meet leaves both, or brings the mail back (KN11, KN14, KN15). That is [now cured](repeats-in-doubt.md#one-identity-for-an-only-copy) for a delivery's only copy, and this section is about the rest.

| option | |
| --- | --- |
| Let a deletion of either copy take the other, and drop a double whose twin was moved. | Not built. A side may have shown both, and its user deleted one to keep the other. |
| Name each copy after the name that the script asked for. | Not built. A folder that one side has renamed would get two. |
| Make no double. The copy in the folder that needs no script has the delivery's own identity, and any other is named after the first folder of its name that was deleted in a row before it. | Built in 380a9bd0, and undone. It cured the three, but each of its two rules lost mail ([CT1](bugs/CT1-a-filtered-repeat-was-lost-after-a-long-partition.md)). |
| Keep that, and part two facts of one identity if their dates are a window apart. | The parting [is built](#two-deliveries-under-one-identity). It fails beside a wrong clock or 1.1.0's tombstones, where two identities lose nothing. |
| **Keep the identities of 1.1.0, and drop doubles.** | Chosen. A loss is worse than a double. |

What went wrong with one identity:

- It looked for a double only under this side's idea of the first folder. But the peer's mail can bring a deleted folder back, so it had to look under the last few.
- Beside 1.1.0 it made doubles of attempts that both sides had filed alike (SB1), so it had to wait for an upgraded peer.
- A repeat that met its first delivery after a partition of over a retry window became one message with it. We knew that, and accepted it, as it has always been so without scripts.
  That was the wrong guess: if the user has deleted the first, the repeat goes too.
- A test and the simulator's check `Misnamed` both failed, and we changed their workloads. The test had been right.

## Two deliveries under one identity
Sides that are apart for over a window give a repeat the identity of its first delivery (CT2).

| option | |
| --- | --- |
| A side that has been apart for a window uses other identities. | A retry across that moment would be doubled, and the sides don't reach it together. |
| Part two facts if their dates are a window apart. | A wrong clock would bring back a deleted message as its own retry. |
| Part them if their ages are. | An age stands still while its server is down, so any long outage would do the same. |
| **Part them if both say so**, with as much to spare as the later one's date and age disagree. | Chosen. The first's age is a lower bound, and the rest is an upper one. Nothing is new on the link: a tombstone only keeps a field that it dropped. |
| Only the side whose message is swallowed files it anew, as with a rescue. | A replaced machine, or 1.1.0, never would. So both do, under an identity that derives from the later date. The next free one of the chain would differ if one side had more repeats. |

Three things went wrong at first. A message that had been moved was both rescued and filed anew. The merge gave a tombstone the other delivery's age, so the
peer no longer saw two. And if both had been deleted, nothing answered for the repeat's retry: that now gets a tombstone of its own.
