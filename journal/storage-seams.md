# The seams of storage

**The problem.** A new write path has to see every write to the metadata, and to replace how a sync is done. A review of 43dbbf6a counted
54 files that imported Pebble, and 212 methods on `Store`. `Store.DB()` handed Pebble to `body`, which committed by itself in a dozen places.
Two packages each had a list of key prefixes, and the comment in one that listed the other's had fallen behind: it lacked `W`.

The aim was to change no behaviour, no stored byte and no speed.

## First, a guard
`test/formats` has both sides' data folders from the releases of formats 4, 5 and 6, at about 40 KB each. Side a was killed with a backlog, so a
start must replay its log. Side a is first opened alone, since a peer would quietly make up for anything that it lost. What is expected is
what the old release itself showed over IMAP and ManageSieve. The reserves and the ballast are left out, as a start makes them again.

The first draft also repeated a deleted delivery, to see it dropped. That was taken out: a fixture must not depend on how old it is.

## Pebble behind `meta`
| option | why, or why not |
| --- | --- |
| Interfaces for the database, batches and iterators | A call through an interface for each key, and arguments that escape to the heap. Nobody wants a second implementation. Not built. |
| Aliases of Pebble's types | Free, but `batch.Commit` would still go round any journal. The import rule would pass, and mean nothing. Not built. |
| **Defined types** (`type Batch pebble.Batch`) | The conversion is free, and only the methods that we list exist. A batch can't commit itself. |

So keys are written in three places: `DB.Apply`, a sync's own `StartSync`, and `Ingest`. All that knows Pebble's files moved with it: the log's
chunks, tables without a manifest, the scheduler of compactions and the steps of a scour. The ways of opening had each patched
Pebble's options in line, and are now a list of modes.

Pebble compares file systems with `==` when it takes a table. So a wrapper that has a function in a field would panic there, and each holds a pointer instead.

| `replica`'s benchmarks, two runs in turn | before | after |
| --- | --- | --- |
| allocations in a step | 5; 5 | 5; 5 |
| in a delivery, on both sides | 361; 348 | 343; 347 |
| µs for a delivery | 916; 963 | 925; 826 |

The machine was busy, so the times show only that nothing large was lost.

## Syncs behind `Journal`
The plan gave the journal an `Append`. Today that would only call `DB.Apply`, and `body` would need the journal as well as the database. So a commit
is still `Apply` and then `Ticket`, and a journal with frames of its own takes its batches from inside `Apply`.

A sync also records the disk's state, adds the outbox's frame and writes the witness, and those outlive any change of journal. So the journal
calls the store's `sync`, which calls back `Begin` and `Write`. `tickets` has the queue of waiters and knows nothing of files, so another journal can embed it.
What is peculiar to today's is `pebblelog.go`, `torn.go` and `follow.go`.

`Follow` gives batches since a moment, and not from a position: Pebble's log can't be read again once it is flushed.

## What moved, and what did not
| package | has | left in `store`, and why |
| --- | --- | --- |
| `witness` | The file. | `missed.go`, which decides what the witness is told. It reads the queue's totals and the disk's record, under the sync's lock. |
| `recovery` | The steps over folders and marks, the omission, and reading a range from both ends. | `draft.go` and `salvage.go`. They write accounts through the ordinary commit, and read the outbox's frames, the disk's record and the chain. A cut would have exported all of those, just before a new journal changes them. |
| `snapshot` | Parts, the tap, the base, and building a database from them. | A checkpoint and the ends of an assembly. Each is a data folder, which is opened and checked as a `Store`. |
| `migrate` | The table of formats, the refusal of those before 1.0, old summaries, and 1.1.0's shelves. | Single conditions, such as a frame without `follows`. There is no function for each format, as none needs converting: new fields start as zero. |

`body.Claims` is now `Linked`, and `Hold` is `Pin`. Files named `spare-*` keep their names, but the code calls them reserves.
