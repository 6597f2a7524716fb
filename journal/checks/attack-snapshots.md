# The attack on snapshots

[Snapshots](../snapshots.md) were attacked before they were merged, by somebody who had not written them. All runs shared four cores of a busy machine, so the times are only good for comparing.
No run lost or doubled a message, or broke a promise about UIDs.

## What broke
All five are fixed.

| bug | found by |
| --- | --- |
| [S50](../bugs/S50-ingested-tables-without-the-manifest.md): a recovery without the manifest undid a snapshot | Reading. Random histories then broke the first fix, and the second. |
| [S51](../bugs/S51-a-snapshot-that-never-crosses.md): no end on a link that keeps breaking | A story, told with snapshots and without. |
| [S52](../bugs/S52-a-convoy-that-locked-an-account-twice.md): a deadlock after a reset | Reading. The first story missed it, as a young link is not replaced at once. |
| [S53](../bugs/S53-a-backup-during-an-ingest.md): backups failed | 150 checkpoints beside constant ingests. Two tests that aimed at the race missed it. |
| [S54](../bugs/S54-small-accounts-behind-a-large-snapshot.md): small accounts waited for large ones | The benchmark below. |

## The runs
The first build had snapshots alone. The second had batches, the watermark and the first fixes too, and the last had all the fixes.

| run | build | result |
| --- | --- | --- |
| `check -busy -bulk`, seed 1: lost, old and restored disks, new machines, damaged metadata, kills and flaps | first | 20 rounds, 84,724 requests: holds |
| The same with `-operator` and a narrow link, seed 2 | second | 16 rounds, 69,212 requests: holds |
| `check -from` 50b7ed17, seed 3: upgrades among lost, old and restored disks | last | 17 rounds, 47,734 requests: holds |
| `chaos --flood 60`, seed 4: lost disks, crashes in rebuilds, damaged metadata | last | 24 faults: holds |
| Power lost at each of the 20 syncs from an ingest's start, on an empty disk, and on a backup with mail of its own; 32,768 messages | first, last | 80 of 80 hold |
| Deliveries, retries, flags and expunges in mid-snapshot, and then twice a reset, a partition or a restart of either side; 65,536 messages | first, last | 20 of 20 renumber nothing. In 24 earlier tries the snapshot had ended before the fault. |
| The new disk fills at one of 13 points, and gets room again. Then the other disk is lost. | second | 13 of 13 hold |
| 4,000 deliveries in 1, 40 and 400 accounts, at 0.5 and 10 Mbit/s and 80 ms, against the log | first | From 5% fewer bytes to 3% more |

`twinlab bench old --rows rebuild --stores old --messages 2600000 --large 1000000 --mailboxes 300 --deep 3 --depth 450000 --live 100 --opens 10` ran twice.
Our own time limit cut the first run short, once the pair was current. The second checked every message.

| on the new side | first | last |
| --- | --- | --- |
| a delivery: p99 and longest, s | 26; 41 | 4.3; 15 |
| an open: p99 and longest, s | 40; 42 | 1.3; 2.2 |
| most memory, MiB | not measured | 3,472, against 535 on the sound side |

## What is left
- **Memory.** Three of the largest snapshots can be under way at once, one for each haste. Nothing heeds the machine's memory. A side that is killed twice for it gets those accounts through the log.
- **A large account takes no delivery on the new side while it is installed.** That is the likely cause of the 15 s above, but it was not traced.
- At 13 KB/s, a read on the sound side waited for its account to cross: 28 s, and 20 s through the log. At 64 KB/s it did not wait. That was not traced either.
- **Not tried:** a move between pairs in mid-snapshot, and a damaged source. Bins, holds and scripts were left to the simulator's rehearsal.

## The changed tests
| change | verdict |
| --- | --- |
| `TestASideThatIsBeingRebuiltServesAloneAnAccountThatItHasAllOf` delays the tables. | As strict. It keeps the story's premise, which the story checks. |
| The simulator's judge counts an installed snapshot as hearing the peer's log. | As strict: only once it is durable, and only as far as it reflects. |
| A seventh of the simulator's seeds now never use a snapshot. | The log's rebuild meets fewer faults than before, though it still serves after two broken snapshots. Each rehearsal runs it without faults. |
| New rows among the mutations, the counts of `TestSeeds` and the plots of power losses. | Stricter. |
