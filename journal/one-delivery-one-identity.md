# One delivery, one identity

**The problem.** A retry is known by its identity. Mail lost that when it was restored (BK9) or released (OP7), and the two sides could choose different ones (RP5).

| option | |
| --- | --- |
| A restore leaves a tombstone under the first identity. | It would delete the original, if the lost disk turned up. |
| A delivery also looks under the identity that a restore would give it. | That copy's window begins at the restore. So the same bytes, sent anew just after old mail was restored, would be thrown away. |
| **A memo names the stand-in, and has the first attempt's date.** | Chosen. `Delivered` looks there last, so every caller does. Memos already cross, expire, and move with their account. |
| For RP5, a side reuses the identity of a tombstone that it might have pruned. | Its age stands still while it is down, so it can't tell. |
| **For RP5, two identities of one chain with about the same date are doubles.** | Chosen. It shares the doubles' limit: a copy that a client has moved stays. |
