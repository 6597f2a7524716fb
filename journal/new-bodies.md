# What a new body writes

**The problem.** A new body cost each side five writes to Pebble: an entry, a line, a reference, and a suspect that was set and then deleted. Four had random keys, which take 2 to 3 µs each
to find their place in a memtable, and are then compacted again and again. A trial with only the reference had saved 15 to 26% of a catch-up's CPU.

## No suspect
A suspect said "no message may ever come for this body". But a segment gets its count only once it is sealed, so "it has no count" can say that for all its bodies at once.
Collection now [vets](../internal/storage/body/vet.go) those segments' lines, and writes a suspect only for a body with no reference. What is destroyed is decided as before.
Formats 4 and 5 need no conversion: their counted segments have their suspects. A refill's own mark went too.

A lookup for each line would cost more than the two writes, and in a large store a read of the disk. So [a table of 8 MiB](../internal/storage/body/linked.go) remembers the last million or so links.
After a restart the unvetted lines are looked up once, and after a rebuild one scan does for all.

`bench catchup --shape deep --mailboxes 600 --messages 150000 --mean 2048 --live 100 --opens 5`, on four cores of a busy machine, one checked run of each: **16.2 CPU s before, and 14.3 after.**
`split`, `day` and `steady` were not run.

We first let passes vet during a refill. Each then scanned the whole index: 6 of 128 CPU s at four million messages.

## Lookups that miss
Past a million bodies there is no filter in memory, and each new body asks Pebble's. Those are a fortieth of the tables, and each is read whole.
With 9 million bodies in tables of 32 MiB, whose filters take 23 MB, and a warm page cache:

| cache, MiB | µs with the last level's filters | without |
| --- | --- | --- |
| 10 | 100 | 14 |
| 20 | 26 | 17 |
| 40 | 9 | 22 |
| 80 | 9 | 15 |

220 million messages and the default cache are in about the first row's proportion. So all lookups now leave those filters alone once they would take two thirds of the cache.
The price is a read of 8 KiB, which may go to the disk. No store that large was run.

## What is left
By its profile the index is now about 12% of that catch-up, and a quarter of a rebuild of tiny messages.

| not built | why |
| --- | --- |
| One commit for many runs' entries | A sorted key costs 2.2 µs among 1,000, 1.3 among 16,000, and 0.9 among 64,000. That is 3% of a rebuild, and every other commit waits behind it. |
| One key for a run of lines | We estimate 1.5 µs a body. Each deletion would rewrite its run. |
| A record that names its body's place | Collection moves bodies, the sides' places differ, and one copy for each id still needs the entry. |
| Entries and references in sorted runs of our own | The only way that we see to a rebuild that writes 1.5 times its size. It needs its own tombstones, merges and filters, under the one rule that destroys mail. For mail of 180 KB the index is under 1% of what is written. |
