# A full disk

Bodies stop short of filling the disk, so the hard case is another program that fills it and takes whatever is freed. That
[stopped a server](checks/separate-machines.md#a-second-round-at-6affae3): Pebble takes a failed write to its log or manifest as fatal, and our only defence
was to delete a ballast file, whose blocks the other program got first.

## Options
| | |
| --- | --- |
| Free the ballast later, or in pieces | A race that a tight loop wins. |
| Only wait, and try the write again | Nothing stops, but nothing can be deleted either, and a read that numbers mail hangs. |
| Rely on Pebble's recycled logs | A log is recycled only after a flush, which needs room. |
| Spare files for flushes and the manifest too | It would last longer, but each flush still uses room for good. Not built. |
| **Wait, give logs their blocks by renaming spare files, and refuse changes before the last log** | Chosen. It is `internal/storage/disk/pebble.go`, and `Admit` in `internal/storage/store`. |

Only the log has to be written for a commit. A flush can wait until four memtables are full, so there are three spares, of 35 MiB each. They are
made only if 141 MiB are free. A change is refused before it is made, since a NO after it would be a wrong answer. The last log is kept for changes that
have begun and for reading, and the side leaves the link so that the peer's changes don't use it up.

A failed sync is never tried again, even for `ENOSPC`: the kernel may have dropped the data. The witness is overwritten in place, and waits like Pebble where that needs room.

## Results
`TestADiskThatIsKeptFullStopsNoServer` has real servers under load, and a loop that takes every free block. A server that had just started took 1,177 changes
on a tmpfs before it refused, and 1,158 on a loop-mounted ext4 (one run, with the test's mount changed by hand). It went on reading, recovered by itself,
and broke no promise. That is the worst case: memtables start at 256 KiB and double up to 32 MiB, and a log ends with its memtable. With full-sized
memtables, Pebble alone on a tmpfs took 413,779 synced commits of 126 bytes before its last log, and 150,000 more in it (one run). `TestCommitsGoOnWhileAFlushWaitsForRoom` is that in small.
In 90 s of `twinlab chaos --faults full-disk --pace 10ms`, with `KeepFull` put in place of `Fill`, 20 faults broke no promise in 152,674 events. XFS, Btrfs and ZFS were not tried.

## Wrong guesses
- We first took a waiting flush as the sign of trouble. But Pebble doesn't flush small memtables, so a young server spent all its spares with no flush at all, and then hung.
- Compactions first waited too. One that is larger than the free space would then hold all of it for ever, so they fail instead.
  We expected Pebble to back off after that. It tried again at once, without end, so there is a pause.
- One flag said that the last log had begun, and a megabyte that was free for a moment cleared it for good. The fault test failed once on two cores, with that log
  used up, and this is the only cause that we found. Now each change looks at the disk, once the spares are gone.
- Waiting is wrong at the start, when the ports are open and nobody answers. So a start that has no room to flush the old logs is refused.

## Torn tails
Only the index knows where a segment's last good record ends, and a scan of it at the start would make a restart cost as much as the store is large, just
when a catch-up wants the disk. Walking the records instead could take damage for a tear, and cut off mail. So the first collection
cuts each older segment after the last byte that any entry names. That can take dead records too, and the next backup then copies that segment again.
