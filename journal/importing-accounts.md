# Accounts that are being imported

After a lost machine all UIDs jump, so the source's later mail could not keep its own, and clients fetched it again ([J14](bugs/J14-a-lost-disk-put-folders-in-use.md)).
The jump can be left out only if the lost machine is known to have shown nothing by itself. So of a marked account, a side shows only what its peer holds too, whether it is alone or ahead.
A side refuses from when it stores the mark until both have agreed on its end. It counts on its peer's refusal only once both have agreed on the mark.

## How the mark ends
A pair can't tell the last run from the others. An account whose user has yet to log in looks just like one that waits for another run.
Failing to serve the first in an outage is worse than a second download in the other.

| the mark ends | verdict |
| --- | --- |
| By a new command or flag | Whoever follows the last release's manual is left with no failover. |
| At the first login or delivery | Quiet accounts keep it, and a failover drill just after the switch would shut them out. |
| After some hours | The same until then. And the survivor would have to prove by its own clock that the lost machine's had not run out. |
| When a side that is alone says so, and jumps by itself | If that machine is then lost, its clients never look as low as the source's next UID. That hides mail. |
| The same, with a new UIDVALIDITY | Right, but whole folders are fetched again in an ordinary outage, to save a few messages in a rare one. |
| With the run, unless `--more` is given; and at the first UID of our own | Chosen. |

So by default the mark covers a run that brings new mail, and outlasts one that a lost machine has cut short, which exits with 1. An account that is in use is never marked.
`--more` covers the days between runs. It is off, as forgetting it costs a download, and forgetting to end it costs service.

## The jump is put off, not dropped
`resume` overrides the refusal, as it is for serving whatever is left. So the folder's fact notes where the jump would have landed, and our own UIDs go on from there.
Only the source's UIDs are let in below. `declare-gone` overrode it too at first, lest a lost peer shut an account for days. That hid mail from clients ([V12](bugs/V12-an-imported-uid-came-back.md)), so now it takes a new UIDVALIDITY.
What is left is part of the limit on `resume`: a side that is wrongly resumed in mid-rebuild, and then lost, can do the same in an account that had already crossed. Its other accounts get a new UIDVALIDITY.

## Half a batch
| option | verdict |
| --- | --- |
| A running sum in each line | Any part would match, but a first batch has no record to put it in, and the command would have to pair mail above what has arrived. |
| Staging on the peer, as for a large COPY | New state between messages, whose loss would be lost mail. |
| One message for the batch | Chosen: a bit in the log's lines, and nothing on the link, so it works with 50b7ed17. Home makes the batch in one step too. |

The bound is 65,536 changes. A batch has 1,000 new messages, and the first also has all of the folder's flag changes and deletions.
