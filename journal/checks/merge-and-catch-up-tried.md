# The catch-up, the merge's rules and large rebuilds, tried again

Tried at b65d9ff1, on unchanged servers and a crowded machine. No run lost a message that nobody had deleted, and the sides never ended differently.
The rule that a RENAME outlives a DELETE revives mail, even on a plain link.

## Finds
| id | rank | worse than 1.3.0? | what goes wrong |
| --- | --- | --- | --- |
| CR5 | 1 | yes | After a mere partition, a RENAME revives a copy that its side never had, and the folder too, though both sides deleted that. |
| CR2 | 2 | yes | The same for any new mail, if the deleting side's disk is lost. |
| CR1 | 2 | no: it lost the mail | Mail that a lost disk's RENAME saves loses the flag changes that the stand-in has. |
| CR3 | 2 | yes | A restart splits a stream, so a RENAME that was undone revives a deleted folder and its mail. MX4 needs no 16 MB. |
| CR6 | 2 | yes | 250,000 messages that are deleted while a disk is dead take the survivor to about 760 MiB of its 512, as the rebuild begins. |
| CR4 | 3 | no | A stream that is read late revives an empty folder that both sides deleted. |
| CR7 | 3 | not run | A client on a new disk that is cut off stops a large account's mail there for 8 to 10 s. |
| CR8 | 3 | not run | After a lost machine, a NOOP on the survivor takes over 20 s in a large, busy folder. |

The causes are by reading, but for CR7's. CR5 and CR2 share one.

## What held
- **Large rebuilds under load:** 12 runs with 60,000 to 1.1 million messages in one account, by snapshot and by log, after a lost disk or machine. Mail came at 20 to 100 a second, with retries, and clients flagged, moved and expunged.
  Each acknowledged message and change was on both sides once, no UID named two messages, and no UIDVALIDITY changed. With 512 MiB no side took over 300.
- **Faults in a rebuild by log:** 12 runs with 40,000 messages, each with five cuts, kills, stops or pauses, on an empty disk, an old one or a new machine. UIDNEXT never fell, and each side alone could undelete all the new mail that had been expunged.
  In one, a new disk whose peer had been killed filed ten messages without the user's script, as D26 allows.
- **Deleted mail between record and body (DC1, DC2, DC4):** 13 seeds with 27 outages and 27,365 deleted messages. Each outage ended in a narrow catch-up with a lost disk or machine, most with kills or cuts too.
  They had up to three streams, bins of over 1,024, discards, copies, deleted folders and holds. Each side alone then listed each deleted message once. One raised LG6's false alarm.
- **DD1:** with retries of old and new mail during the rebuilds above, no delivery on a survivor was seen to wait over 3 s. Those accounts were far smaller than the one that showed it.
- **2,850 random stories apart,** compared between a plain link and four to six other ways: a lost disk, restarts, an old disk, a broken catch-up, a third machine that answers at once or late, `declare-gone`, and a hand-over. Those ways were never short of a message that the link kept.
- **4,700 more,** held to what the sides showed before they met: 1,800 on a plain link, which found CR5; 1,300 with short links between the steps; and 1,600 whose clients went on before a late stream was read.
- A RENAME saved all 200,000 messages of a deleted folder through two cuts, in 33 s.

## Leads
- CR6 under a real limit: by reading, the survivor is killed at each start. Only its memory was measured.
- Apart, b deletes F and makes it again with new mail, while a delivers to the old F, restarts, renames it and loses its disk. Side b's mail ended in the renamed folder, and one delivery was there twice. Seen once, and a shorter story didn't show it.
- A `\Deleted` that the surviving side had set on mail which a move or a RENAME saves is kept on a link, but not after the deleter's disk is lost. Four stories.
- After a hand-over, one story lost a flag that was set after the RENAME, which CR1's cause doesn't explain.
- A new disk's log warns that a large folder "is using up the UIDs that it may issue without the peer", while it is linked and being rebuilt.
- In a rebuild by log, each delivery on the new side takes 1 s, as it first waits for the account before it asks about scripts. The survivor also lodges the whole retold log with its stand-in.
- By reading, DD1's flag is set wrongly if a retry comes between a RENAME that makes a folder anew and its next look. A withdrawn message there then stays hidden after its own retry.
- By reading, if a retry brings an awaited body after a new disk has read the bin, that record stays on one disk.
- Not tried: DB3's line with thousands of clients, skewed clocks, moves between pairs, and a crowded new disk.
