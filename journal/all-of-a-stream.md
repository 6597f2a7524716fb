# What a stream must bring

## The problem
A stream was judged by its live mail. An answer also stands for deleted mail, which a legal hold may need, and for account commands. Independent tests lost each of those with status OK, in eight ways.

## What was chosen
| what | how it rides |
| --- | --- |
| Mail that a script discards | Its line is counted on, so it crosses whole, to the peer or a stand-in. It is tied to its deletion. |
| Other mail that came and went before it was lodged | As the bin's record, beside the line that stands for it. |
| Deleted mail whose tombstone has crossed | From the line that made it, in any stream that is read, doubted or not. |
| Account commands, if the data folder is sound | The side reads its own earlier streams, as far as the note says that they have any. |
| A doubted stream's flags, moves, deletions and commands | By `admit --keep-changes`, under a spare's rules. |
| A refusal by a full stand-in | As a stream that is only a head. |

A stream is dropped only when both sides have its live mail, its deleted mail and its commands.

## Options
| option | verdict |
| --- | --- |
| Lodge the bin's record with every deletion. | No. To empty a large mailbox would fill the stand-in with bodies that the peer has. |
| Take a side's own commands only before it drops the stream. | It cured the scripts. But a lone side would let a locked account in until its peer was back. |
| Have the peer read a stream whose disk is alive. | No. It can't tell an admitted spare's, whose commands were dropped on purpose. |
| For a stream that is too large: take its lines more often, and release their bodies. | No. A later line may name an earlier body, and each new try would store the deleted mail again. |
| Have the keeper mark the stream that it refuses. | No. After a restart there is no such stream, and the position must be sealed. |
| Let any stream that is only a head pass the quota. | It changed what two tests of the keeper rely on. Only a name that ends in `-refused` does. |

## Wrong guesses
- That the reader's wait for deleted mail would cure [KL3](bugs/KL3-deleted-mail-went-with-the-disk-that-read-it.md). The next disk then doubted the stream, and found no live mail to take.
- That a bin which is filled from a stream reaches the peer by itself. The peer copies a bin only when a tombstone tells it to, and that may have crossed long before. The story passed at first, and failed in about every second run.
