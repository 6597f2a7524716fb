# One step

## The problem
The write path is about to be rebuilt, and the review of 50b7ed17 found no place to do it in.

- A step's durability was the order of its calls: `Keep`, `Vouch`, `Flush`, `NoteValidity`, `Commit`, `Committed`, `NoteLiveMark`. A delivery added `DeferCopy` and `SyncCopies`.
- The simulator had its own copy of the step, so it checked rules that the server didn't quite follow.
- Each feature had added its lines to the step's tail.
- Fleet, ops and server got all of `merge.Account`, and read its records.

## The design
`Account.End` returns a `protocol.Ready`: what to store with the records, the messages, and the events. `Committed` then gives each message its ticket.
Both drivers have the same four parts, and `store.Commit` owns the order of syncs. [The internals](../docs/internals.md#a-step) describe it.

| option | |
| --- | --- |
| The core calls the driver, through an interface for the disk and the link | Not built. The order would be written only once, but a step could not be parted from its commit, as a batch of accounts or a journal needs. |
| `Ready` lists every key and value | Not built. A step reads its own writes, so they must be in its KV anyway. The list would be a second copy of about 16 keys a side for each delivery. A journal can take the batch's bytes in `Commit`. |
| Events as a slice of values | Not built: it allocates. They are a set of bits and two numbers. An index will need the range of the log too, which is two more. |
| **A value on the stack, with the records left in the KV** | Chosen. |

Three things stayed in the server's driver, and each has a reason.
Which connection a message takes is no rule of the protocol. A new forward must be counted *before* its commit, or the side could call itself current too early, so a subscriber is too late for it.
And a delivery shares only the second half of a client's call, `awaitAnswer`. The first half differs on purpose: it queues behind no client, and a closed gate refuses it where a client would wait.

One order has changed. A bid used to be queued before the records were encoded, and is now queued after that. It still goes before the commit, which is the part that can wait for the disk.

## Where the simulator had drifted
| the server | the simulator, until now | now |
| --- | --- | --- |
| Copies unconfirmed changes to the outbox, and puts a delivery's copy off if the peer keeps up. | Had no outbox. | It has one. At each answer that rests on a change which the peer lacks, it recovers the account from the outbox alone, and looks for every line. |
| A step that matters, but writes nothing, sends at once. An empty verdict is one. | Waited for a sync. | As the server. |
| Tells the witness when a mark rises. | Also told it at each view under a mark, which would have hidden a missed rise. | As the server. |
| Only messages at the head of a step leave early. | Any that was so marked. | The core sorts them. |
| A reinstated machine reclaims its log in each step. | Didn't. | `Begin` does. |

We guessed that the seeds would play exactly as before, and compared the traces of 300. **264 differed.** That is how the second row was found: nobody had seen it by reading.
With it undone 7 still differed, as the new code started a sync for such a step where the old had not.
The 17 seeds that stand for old bugs must keep meeting them. So at first seeds from 400 to 900 million kept a disk that gives every commit a ticket, which is slower but as correct.
Those 17, and 120 more of that range, gave the same traces as fcbe0728, line for line.
The next changes of the protocol altered them all the same ([the check](checks/attack-batches.md#the-shared-step)), so the range is gone.
Four seeds in nineteen have such a disk now, because in the server too a step that writes nothing gets a ticket if it shares its commit.

Five new mutations show that the checks can fail. All are edits of the core, so they now speak of the server too.

| rule taken out | a seed that catches it |
| --- | --- |
| A copy is due before the answer. | 1 |
| The outbox stands in for a peer that is late. | 2 |
| A retry waits for the first attempt's copy. | 21 |
| The witness hears of a mark. | 7 |
| A message waits for its ticket. | 6 |

Still not simulated: the outbox's renewal, and damage to it; the time that a late peer's extra sync takes, and so a crash within it; and the witness's list of withdrawn UIDs.

## What it costs
`go test -bench 'Step|Delivery' ./internal/replication/replica`, five runs of each build in turn, on three cores of a busy machine. The disks are in memory.

| | before | after |
| --- | --- | --- |
| a step that only reads: allocations; bytes | 7; 536 | 7; 536 |
| its time, µs | 2.6 to 3.2 | 2.3 to 3.1 |
| a delivery, both sides: allocations | 301 to 309 | 301 to 310 |
| its time, µs | 503 to 664 | 638 to 700 |
| CPU s for 6,000 deliveries, in six more runs | 3.8 to 5.1 | 3.3 to 4.8 |

The first times of a delivery looked worse, and the second better: the machine varies by more than the change.

## Counting the syncs
On the fake clock a body's sync takes 10 ms, Pebble's 1 and the outbox's 0.1. So the digits of a call's time are its syncs in series. The test was written first, and gives the same before and after.
We guessed two for a STORE on a side that is alone, and it is three. As far as reading shows, the step that reads the flags back is the first to give them a modseq, and waits for a sync of its own. That one could be saved.

## What outsiders get
| option | |
| --- | --- |
| A method of `Replica` for each operation | A move checks the directory and the account under one hold of the lock. Its rules would have moved into `replica`. |
| A wrapper with forwarding methods | Some fifty functions that say nothing. |
| **Three interfaces** | Chosen. `Reader`, `Editor` and `Installer` match the three guarantees that a call can give, so `Vacate` outside an `Install` no longer compiles. |

What they used to read from the ledger has names, in `merge/overview.go`. `test/layout` found 78 places that broke the rule, and now none.
`twinbox inspect` still gets the ledger, since showing the records is its job.
