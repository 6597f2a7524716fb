# A second test of the quicker catch-up (63ba4bd3 to 25967eb7)

All ran on unchanged servers. Status OK does not always mean that each side can bring back each deleted message. Every find needs a machine to be lost between a record and its body. No message came back twice.

## Finds
| id | rank | on 63ba4bd3 | what goes wrong |
| --- | --- | --- | --- |
| DC1 | 2 | holds | A stand-in's second stream skips records that were taken back. Both sides lose that deleted mail, and status, `verify` and `loss` say that all is well. |
| DC2 | 2 | holds | In a bin of over 1,024 messages, an offer that comes during a pass is lost. Some bodies stay on one disk, and status says OK. |
| DC3 | 3 | shows | Deleted mail on a disk or backup that is put back after a rebuild stays on that disk, and status says OK. |
| DC4 | 3 | holds | The new disk copies records with no bodies before they are taken back. `undelete` fails, and a hold can raise a false loss. |

The causes are by reading. Fix DC1 before DC4, whose race hides it.

## What held
The scripts of DB1, DB2, DB4 and DB4b hold, once each.

These came between record and body, once each unless noted. After OK, each side alone brought back all the mail.
- A fleet's move of the account.
- A seed for the receiver, and one for the sender.
- A backup and restore of the sender, of the receiver, and of both.
- `restore account`, and then `undelete`, which doubled nothing.
- Both sides restored from an off-site copy.
- A missing volume on either side, for less and for more than its grace (4 runs).
- A legal hold. Its release was refused until the pair had caught up, so a release was not tried further.
- A power cut on the sender.
- 100,000 deleted messages in one account, with a kill of the receiver, and with a lost disk on the sender.
- A lost disk or machine with one stream, and 40 to 3,000 messages (8 runs).

A receiver that was crowded but not full kept 6 of 60 messages. Status counted those, and `undelete` brought them back.

## Leads
- DC1 may need no restart. A stream is taken in pieces of 16 MiB of lines, and the first piece would fill the index. Two stand-ins may do the same.
- DC1 on a fast link with a long round trip, with many accounts, or with a crowded new disk, which copies no records.
- Under a hold, status can say "none (2.0 MiB held)" while the bodies cross. Seen once.
- Not tried: the new line for joins (9568d9e7) and DB3's script, random faults under load, and a move together with a lost disk.
