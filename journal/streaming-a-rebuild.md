# Streaming a rebuild's bodies

**The problem.** The sound side already offered every body in the order of its disk. But for small mail, each body cost 11 µs there and 11 on the new side, before Pebble's flushes and compactions, nearly all of it
in keys that lie at random in the index. And an interrupted rebuild either offered everything again, or, once the folders had crossed, pulled the rest account by account, with a read for each.

**The floor** for a small body is one entry and one line on the new side, about 2 µs, and a walk along the lines on the sound one. For a large body it is the disks.

## What changed
A million messages of some 350 bytes, with both sides and the lab on five busy cores, on tmpfs. Each figure is that function's time in one profile.

| µs a body | before | after |
| --- | --- | --- |
| **Is it in use?** The sender looked up every entry. Now it reads the short lists of suspects, retained bodies and losses from time to time, and looks up only those ([sieve.go](../internal/storage/body/sieve.go)). | 8.9 | 0.7 |
| **Writing its keys.** They go in order, and a refill writes no suspects: collection scans the index once afterwards. The table of a million early bodies is gone. | 7.8 | 2.8 to 3.4 |
| **Has it come?** One scan of the index, where entries and references are neighbours, checks all ([the watermark](watermark.md)). | not measured | 0.8 |

With the records still sent as facts, the new side wrote 7.8 times its metadata's size before, 6.9 with the watermark, and 6.1 with these too.

- **The filter grows.** It spares the new side a lookup for each offer, and had one size, good for about two million bodies. It now adds layers, at two bytes a body. We didn't measure that by itself.
- **The sender keeps its place,** for each of the peer's births, and the new side asks for all bodies for as long as any account is unfilled.
  The first test of that sent every body again after a loss of power: nothing had synced their entries. So an offer is now answered only after a sync.

## What didn't work
- **Seeking each body's line** to see that it is still there took 4.7 µs, though the lines are in order. Stepping to the next takes 0.4.
- **Putting off compactions** on the new side (`L0CompactionThreshold` 48, `LBaseMaxBytes` 2 GiB). At four million messages it had written 2.8 times the size when the pair was safe, against 4.7, and compactions had taken 19 CPU s against 52.
  But three quarters of the store then lay in 24 layers of L0, with that work still to do, and the steps and the scan took a third more. That run was stopped before its read-back.
- **Offers of at most 24 MiB** made no difference that we could see to mail of 180 KB. They stayed, as they bound what crosses twice.
- **Building the index once, sorted, at the end** would write it least. Until then collection, the search for a lost body's owners, and a side resumed half way would all lack it. We didn't build it.

## What is left
With the records sent as snapshots, a million messages took 39 CPU s and wrote 3.2 times their size. Four million took 276 s, beside other tests on the same cores, and wrote 4.7 times. **So neither is constant yet.**
The bodies' own work rose about as much as all else on that machine, and compactions from 6 µs a message to 13. Entries and references are keyed by a hash, so each flush overlaps all of the index.
Only an index in the order of the disk, with facts that name a place, would end that. Ten million were not run.

Mail of 180 KB (2 GB, on a shared disk) is no faster than it was: 1.8 times the plain copy before, and 1.9 to 2.9 after. With hardly any clients it was 1.3 to 1.7. Those five cores were the limit, with 60% of their time
in system calls, copies, TLS and checksums, and under 5% in the index. Half a second of each run is the wait for a young link's leases.
