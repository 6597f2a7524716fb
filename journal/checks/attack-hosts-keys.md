# The hosts' keys, roles and wiping, attacked on paper

This was a reading of the first draft of the design, and of `healing.Pair.Task`, before the agent existed. Nothing here was run.

## What can lose mail, or stop a healing
| | the story | what it asks for |
| --- | --- | --- |
| 1 | A host loses its system disk, and keeps its volumes. The witness and `pair.key` were on the first. It joins again and reports no copy, so it may be given a seed of the same pair, in the folder that has the last copy of some changes. | The agent looks on its volumes too. It reports a folder that it has no state for, and never seeds into one or deletes it. |
| 2 | The reverse: a volume isn't mounted at boot. A seed or a side starts on the empty mount point. A wipe deletes the witness and key, and leaves the mail. | A mark on each volume, checked before a start and before a wipe. The mail goes first, and the witness last. |
| 3 | A former machine is away for weeks, and keys are changed meanwhile. "No host of the pair asks for" its user, so that is deleted, and it can never hand over. Nor can its stand-in's frames be read. | A former machine counts as asking until its receipt, or `host lost`. |
| 4 | A machine is installed afresh under its old name, which is what an operator would do. The name has another key, so it is refused for good. | A command that forgets a host's key. |
| 5 | Side a's host makes a new pair's key, hands it to b, and loses it before it is seated. The record still has term 1, so it makes another. | Ask the other host first, or sign only one first key. |
| 6 | A dead host was also the stand-in of other pairs. They run on with none. | Placing a stand-in is part of healing. |
| 7 | Certificates expire, all at once. | Renew them, or let them last. |

## What a thief gets beyond the design's table
| | with | |
| --- | --- | --- |
| 8 | Any host | It reports a huge empty volume, draws the seeds of every later healing, and so gets those pairs' keys, and credentials that write their records. A dropped seed keeps them. "No other pair's key" holds only until the next healing. |
| 9 | A stolen host | `host lost` counts only while it is not alive, and the thief keeps it alive. Nothing deletes its user. |
| 10 | A pair's old key | etcd checks a watch's rights when it is made. One that is open may go on sending hashes after its user is deleted. |
| 11 | The token | It can overwrite another host's request under `join/`, and so take a name that is about to join. It can also fill etcd's quota, as can any host, which stops all healing. |
| 12 | A host's certificate | The same authority signs etcd's. If a host's were good for a server, with names that the host chose, it could pose as etcd. Names such as `root`, `..` and `h1/x` must be refused too, as they become users, folders and prefixes. |
| 13 | A pair's key | The design says that wiping needs an order. `Task` needs only the record and the receipt, and that key can forge both. It can destroy the mail anyway. |

An election in etcd also starts every lease afresh, so it can double a grace. That costs only time.
