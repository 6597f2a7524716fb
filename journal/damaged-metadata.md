# Damaged metadata

One flipped bit in a table hung the start for ever: Pebble called `Fatalf`, and ours never returned. The only cure, an empty folder, lost the
2,000 messages that the side had taken alone.

## Where the unconfirmed changes come from
| option | why not |
| --- | --- |
| File again every body that lies in a segment. | Deleted, refused and moved-away mail lies there too. |
| Read what we can of the damaged store. | The damaged block may be the very delivery, or its deletion. |
| A second Pebble. | Its memory, compactions and stalls, for data that is read almost never. |
| **An append-only second copy, the outbox.** | |

Each step adds its own log lines, with the facts that they name. One write and sync covers all accounts, and runs while Pebble syncs its log. Nothing
keeps track of what is confirmed where: when the files hold eight times the lines that are still unconfirmed, and 16,384 more, those are read from Pebble into a new base.
Every start does that too, in the background. So the outbox heals its own damage, and is read only to recover.

Later, [for speed](steady-load.md), a delivery that expects the peer to store it stopped waiting for this sync. If the peer turns out not to have it, the sync comes before the 250 after all.

The two syncs overlap, so a crash can leave a delivery in Pebble alone. Its retry then changes nothing, gets a 250, and would have no second copy.
Until the start's base is written, the first step of each account therefore copies all of it. To wait for the base instead would have cost 6.8 s in the test below.

`twinlab bench`, three runs each, alternating, on 32 cores that other work kept busy:

| | before | after |
| --- | --- | --- |
| `steady --duration 5s`: deliveries a second | 22,322, 18,835, 18,610 | 16,891, 19,175, 22,916 |
| CPU seconds for 1,000 | 0.650, 0.649, 0.637 | 0.648, 0.634, 0.605 |
| with `--rate 500`: ack p50, ms | 2.66, 2.03, 2.84 | 2.77, 2.46, 2.34 |
| ack p99, ms | 13.7, 4.62, 19.1 | 7.93, 6.57, 3.85 |
| `catchup --shape wide --mean 4096`: seconds | 1.82, 2.03, 1.93 | 1.92, 1.78, 1.90 |

Any cost is below that noise. A disk that can't run two syncs at once has not been measured. The catch-up's first byte came 0.1 s later: the
returning side had two syncs in its log to flush, where before it happened to have none.

With 500,000 unconfirmed deliveries of 4 KB in 100,000 accounts, the outbox took 81 MiB, and a recovery 20 s, on a warm cache. It holds all the copies in memory; that process peaked at 1 GB.

## The damage that Pebble doesn't report
I had expected errors. But Pebble opens happily with its log cut short or deleted, or its manifest cut short, and with the manifest's marker gone it starts afresh and
deletes the tables. The witness would have called the first an old disk, and the outbox would then have been renewed from it, without the mail.

- **The end of its history** is compared with the outbox's last frame. One sync behind is a crash, unless the witness has heard of that sync.
- **The middle** has a chain: each sync sets a key and deletes the last one's, so a gap leaves a key too many.

Without the first check 8 of the test's 160 cases fail, and without the second 6. Another 1,800 runs, with a flip, a cut or 512 zeros at a random place, all passed.

## Salvage too
The design replays the outbox into an *empty* store. But a rebuild reads all of the sound side's metadata, so old damage comes to light just when that is the only copy, and
one bad block would have cost the pair all its mail, with no operator to stop it. So the facts that can still be read are kept too. They are in no line for the peer: a sound
one never hears of them, and no deleted mail comes back. With the peer's disk lost, one bad block left 975 messages of 999.

## Starting afresh
A server that finds damage leaves a mark and execs itself, and the new process recovers. So there is one path, whenever it is found, and no need to stop Pebble's goroutines or for a supervisor.

The first chaos run found one fault. An APPEND that was waiting for its sync got NO as the store stopped, and was then handed to the peer. Such a command now gets BYE and no answer.

## Not done
A move that had not crossed rescues nothing from the peer's deletion, as for any old disk. And the server doesn't listen while it reads the segments.
