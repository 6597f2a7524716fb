# Fresh seeds after 1.2

Each seed is played without stand-ins and with them. Replay one with `twinlab sim --replay SEED`. Labels are model-labelled.

| code | first seed | played | failed |
| --- | --- | --- | --- |
| d9be84fc, before the fix of RS8 | 8100000000 | 6,000 | 0 |
| 202ce5be, the fix | 1 (not fresh) | 2,000 | 0 |
| the fix, with a first form of the drill's act | 8100010000 | 5,000 | 0 |
| the same, stopped early | 8100020000 | 2,843 | 0 |
| 17d330a8, with the act as it is | 8100030000 | 5,000 | 1 |
| 17d330a8 | 8100040000 | 8,000 | 3 |

All four fail in the same way on d9be84fc. **None is mended,** and the judge was left as it is.

| seed | the judge says | what the trace shows |
| --- | --- | --- |
| 8100040117 | A message was doubled. | **A client sees it, and the cause is not known.** No stand-in; proposals are forgotten. Side a acknowledges a delivery while b is rebuilt from a backup. Then b takes a retry of it, before a's line has crossed, and acknowledges that too. About 2 s later both sides log a second message with that content, under one new id, which is neither the rescued copy's nor a filed copy's. INBOX shows both. |
| 8100030508 | Deleted mail came back. | The judge is too strict. No stand-in. Side a has a delivery in INBOX and a copy in Junk, and b has filed the delivery itself in Junk. So b drops the copy as a double, while a's user expunges the one in INBOX. The copy, which nobody deleted, is rescued. `lastCopyRefuges` wants a move, and overlooks a message that was filed in two places. With that allowed for this message, the seed passes. |
| 8100044923, 8100045744 | Acknowledged mail is missing. | Probably the judge. With stand-ins, a machine is rolled back, takes a message alone, and its own client expunges it. The disk then goes back to a backup, and is admitted as a spare. The stream is spent. The judge seems to count the deletion as lost with the disk, while it still demands the lodged mail. That was not confirmed by a change to the judge. |
