# Last copies that no side knows of

A pair reads the stand-ins in its settings, and hears from former machines that have its key. Reviews of 1.3.0 found changes in places outside both. Status was made to warn of some, and the mail still stayed there.
The rule is now that whoever holds such a copy brings it to the pair, by a way that exists.

## A former machine with an old key
It reaches neither etcd nor the pair. This follows a change of keys while its host was `lost`, or a restore with a new key.

| option | |
| --- | --- |
| Refuse the change of keys | A stolen key could not be changed while any host is lost. It does nothing for a restore. |
| The pair takes visits under old keys | Each side would keep all old keys, and the visitor still has no directory to find the pair by. A visitor can delete mail, so little is saved. |
| Give the key to any host that the pair's record calls former | A thief of the old key can write that record, and so would get the new one. |
| **The healer's order lists them** | Chosen. Only the healer and root write it. A host leaves the list once it reports no side. |

The price is that a `lost` host that is not revoked gets the new key. It could have drawn the pair's next seed anyway.
The machine keeps its old key beside the new one, in the order of a change of keys. The other order would have told the stand-in to admit the old key again.

## A stand-in that the order has lost
A restore of etcd brings an earlier order back, and `host lost` gives a stand-in up.

| option | |
| --- | --- |
| The survivor's agent keeps what it had | The stand-in's own agent shuts the pair out once that is safe, which may be before it was read. |
| The stand-in's host says what it keeps | While that host is down, nothing holds the guard up. |
| **Both** | Chosen. |

A host that names every pair of which it has a stream would be read, let go, and read again for good, if the sides can't drop one. So it leaves out those that it has seen let it go as their last stand-in, which they do only once they have read it.
The first draft left out all that it had seen let it go. But an agent that was frozen, or cut off for seconds, sees the change as if it had been there ([BV3](bugs/BV3-a-frozen-stand-in-was-never-read.md)).
It leaves out a pair whose key has changed since. Those streams can't be opened, and would make status critical each time that an idle stand-in came back late.

## The folder of a dead disk
The folder beside a witness was read only over a link, so only if a new disk went into the same machine.

| option | |
| --- | --- |
| Copy its streams to the third machine | A lone pair may have none. |
| Copy them into the other side's folder | That may be full. Its reader might take half a stream, and drop it. |
| Turn them into a hand-over of logs | A second way to judge a stream, and to keep a doubtful one for the operator. |
| **Let the other side read the folder in place** | Chosen. It is one more reader, whose keeper is a visit. Judging, `admit`, the guard, and dropping only what both disks have, are those of any stand-in. |

On hosts, the side could have been started on an empty folder. That writes the witness, and a disk that was only unmounted must still hand over later. So a process of its own lends the folder, as the side's user, with no volume in its unit.
It is another command, and no mode of the side's: a unit that lacks the volume's mount must never start a side.
