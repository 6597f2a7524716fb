# What an erasure left in Pebble's files

**The problem.** After a scour, an erased account's records were still in a table if a snapshot had been open ([OS4](bugs/OS4-a-snapshot-kept-erased-records.md)), and a folder's name in the manifest ([KN17](bugs/KN17-erased-mail-stayed-readable.md)). The log said that all was gone.

## Snapshots
Waiting until no older snapshot is open is not enough. A background compaction may meanwhile have put a record and its tombstone into one table of the last level, and `Compact` passes over a table with nothing above it.
So the scour also deletes a key that doesn't exist within each such table, and compacts that. It then waits until the replaced files are really gone, as an iterator keeps them.

## The manifest
| option | |
| --- | --- |
| Hash folder names in keys. | It needs a migration of formats 4 to 6, their backups and off-site copies. And it cures one kind of key, where any key may be quoted. |
| Rewrite the manifest. | One more reader of Pebble's private format, on the one file that a crash must not tear. |
| A new manifest at every edit. | Each flush on a full disk would need a new file. |
| **Fill it.** | Chosen. No format changes, and it covers every key. |

Pebble starts a new manifest once the old one has passed a size, and has had about as many edits as there are tables. That size is now 1 MiB, where it was 128. The scour flushes tombstones with keys of 64 KiB, which the manifest quotes twice each,
until there have been two new ones, as Pebble keeps the last but one. A store with thousands of tables needs hundreds of flushes, at ten a second; that is reasoned, and was not measured.

## Pending
Status has a note from the erasure until the scour's mark is that of all erasures. It is no warning, as a panel may erase accounts all day.
