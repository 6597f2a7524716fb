# An attack on the last changes to storage

The changes since 03097b4c to bodies, Pebble's log, the ledger's log and restores, read and run by somebody who wrote none of them. **No mail was lost, doubled or wrongly numbered.**
It found [D90](../bugs/D90-status-said-standing-by-before-mail-was-deferred.md), in status, by way of a test that failed beside it.

There were two builds. The *first* is 30d69a4a with a padded log and another order of syncs, which [were then dropped](../a-cheaper-delivery.md). The *second* is 297910d6 with D90's fix.
All ran on three busy cores, so no wait was judged.

## Runs
| what | build | result |
| --- | --- | --- |
| `test/check -busy`, seed 1: `power`, `dying-disk`, `kill-apart`, `mid-catch-up` | first | 35 rounds, 133,382 requests; none broken |
| seed 2: `empty-disk`, `old-disk`, `kill-apart`, `backlog`, `metadata`, `restored` | first | 32 rounds, 144,066; none broken |
| seed 3: `power`, `empty-disk`, `old-disk`, `kill-apart`, `mid-rebuild`, `bodies` | second | 29 rounds, 99,455; none broken |
| seed 4: `upgrade` from 50b7ed17, `kill-apart` | second | 14 rounds, 50,147; none broken |
| Long partitions, in 11 ways | each | 22 of 22 right |
| A damaged backup put in place by hand, in 3 ways | each | 6 of 6 right |
| An off-site restore of 1.2 million messages, for `body.Loader`'s later tables | first | 6.2 s; every message read back |

- **Long partitions**, for `BindLines`: 1,400 to 4,400 single deliveries to one account, with flags and expunges, and four kills. Then nothing more; a bit flipped at the log's end; twelve holes in the log; bits flipped in every table;
  the largest table deleted; the manifest deleted; four short spells of a narrow link; an upgrade from 50b7ed17 in the middle; and a 50b7ed17 peer, alone, with the holes and with the deleted table.
  In the end both sides were read in full with the link cut: bytes, flags and UIDs.
- **Backups put in place by hand** were taken under load, and had about 150 bodies damaged. The peer was running: this build, or 50b7ed17 with either's backup. Once status said safe, the side alone gave all 4,000 messages.
- **Unpacking in C:** 84 frames of the Go library's, at three levels, came back right. Frames of 16 MiB were refused. Of 300,000 damaged frames none crashed it, wrote past its buffer or spoilt the next call, and memory did not grow.
  A third of them unpack without an error, so the block's checksum, which comes first, is still what finds damage. 5,000 readers at once took 20 threads. (A first attempt failed by its own mistake, a random sample.)

## By reading
- **A restore that trusts a pack's hash restores no damaged body as sound.** The follower compares each record with its id before it packs it. From a pack whose hash is wrong, each record is still compared singly.
  What it no longer notices is a bit that flips in the restoring machine's memory after the hash. The record's checksums find that at the first read, or `verify` does.
- **Reading a backup that was put in place by hand** could have passed over bodies while a rebuild had their accounts emptied. It doesn't, as doubted facts hold their bodies.
- **A hole in Pebble's log** costs a bound page no line that it would not have cost before: a page and the deletion of its parts are one batch.
- Nothing was found in omissions that are stored at a step's end, the codec's `count`, `MadeAfter`, entries committed 64 at a time, a fact that waits for its body, or the copy of a log as far as it is written.

## Taken out
Three changes to a first backup [had shown no gain](../backups-that-cost-what-is-new.md#a-second-look-with-a-profile), and are now a patch. We did not measure them again. The loader and unpacking in C had shown one, and stay.

## Changed tests
`justSynced` (`torn_faults_test.go`) gained a parameter, and is as strict for its earlier callers. The test of the admin port's gathered writes went into the patch with that code.

## Not run
A restore from a bucket at that size, real stores of formats 4 and 5 beyond 50b7ed17's own, and damage to the metadata and the outbox at once.
