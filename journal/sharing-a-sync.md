# A body shares its record's sync

A delivery waited for three syncs in a row: its body, its record, and the peer's record. With syncs of 10 ms an ack took 58 ms, as each also waits for the one that is running.
[Earlier](steady-load.md) we had not dared to commit the record before the body was durable: after a power cut it could name a body that is nowhere, and look like lost mail.

## The options
| option | | |
| --- | --- | --- |
| One journal for bodies and steps, with Pebble written back from it. | The review of 50b7ed17 proposed this. [The write-back shows no gain now](writing-back-lazily.md), and the journal would have had to replace the outbox, the checks for damage and the spare logs. | no |
| The body in Pebble's log too. | It is written twice. Pebble doesn't count such bytes, so a log would outgrow its spare tenfold, and erased mail would linger in logs that wait for reuse. | not built |
| Keep a record whose body is torn, and withdraw it at the start. | Later steps may rest on it, so it needs a merge rule of its own. | not built |
| **Sync both files side by side. After a power cut, drop the log from the first torn body.** | That leaves what an earlier power cut would have, so no rule, key or format changes. | kept |
| Put off the body's write too, until that sync. | It would save a wait, and part of the 7% of CPU that those writes take under light load. But a full disk could then no longer refuse one delivery: it would hold up every commit behind it. | not built |

[The ring](the-ring.md) has since replaced this. [torn.go](../internal/storage/migrate/torn.go) is left, for the first start after an upgrade. The peer stores a pushed body in the same way.

## What it gains by itself
`twinlab bench steady`, in turn with 294e0dbc, on four cores and a disk that other work shared. Syncs were slowed as [before](steady-load.md).

| | | before | after |
| --- | --- | --- | --- |
| syncs of 10 ms, 64 connections | ack p50, ms | 58 | 44 |
| | ack p99, ms | 103 | 197 |
| the real disk, 6 connections* | a second | 1,217; 1,024 | 1,309; 1,140 |
| | CPU ms a message | 1.98; 2.18 | 1.87; 2.16 |
| the real disk, 64 connections | a second | 2,621; 3,026; 2,938; 2,936 | 1,220; 1,401; 2,208; 2,993; 2,948 |
| | CPU ms a message | 1.01; 1.00; 1.05; 1.07 | 1.09; 1.20; 1.12; 1.05; 1.06 |

\* This build also had [no suspects for new bodies](new-bodies.md).

On 64 connections four cores are the limit, so there is nothing to gain. We put the three slow runs, and that p99, down to the shared disk, but did not prove it.
The floor is one sync, 10 ms. Two in a row take 44 and not 20, because in a closed loop each delivery just misses the sync that begins as its predecessor's ends.

**The price:** a sync that has new mail lasts as long as the slower of the two disks. With bodies on a slow volume, a STORE that shares that sync now waits for it.
A delivery's two syncs of bodies used to overlap, and are now in a row unless the peer gets the record early. So a volume whose syncs take over twice as long as the metadata's loses by this.

## What we guessed wrong
- **Syncing the bodies before Pebble starts a new log** let a start read only one log. But Pebble holds every commit meanwhile, bids too, and two stories with a slow volume hung. Now the manifest waits instead, which holds up only a flush.
- **Then an old log became a danger.** A power cut can bring back one that a start has deleted, with its torn write at the end. So each note names the sync that covers it.
- **A written body must start a sync by itself**, after 100 ms. Otherwise a side whose disk had hung noticed a second later.
- **A witness that is further on proves nothing.** The data folder may be a snapshot from the middle of a sync.
- **Power loss at every sync passed without the start's check.** Few of its cuts fell between the two syncs, and it didn't mind a loss being listed for mail that nobody had been promised. It now does, and a second test cuts only there: 6 of its runs fail without the check.

[The attack](checks/attack-the-shared-sync.md) found that a lost volume passed for a torn write.
