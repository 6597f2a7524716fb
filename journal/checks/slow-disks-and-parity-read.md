# Slow disks and the ring's parity, read

A reading of [the scheduler and the digests](../slow-disks.md), [the ring's parity](../the-rings-parity.md), the filter of bodies, and the fixes of TC1, TC3, RW1, RW2 and SM4. Nothing was found that loses mail.

## Found
- [SL1](../bugs/SL1-a-sealed-segment-kept-its-spare-room.md): each backup, and each pass of a seed, cost the server up to 64 MiB for each open segment, until its next start. Fixed.
- The end of a refill could wait for a catch-up to read the whole index into the filter. Fixed, from the reading alone.
- Digests take 1.3 KB for each of the lab's messages, which about doubles the metadata. The manual now says so.

## The tests with `TWINBOX_DISKS_SEEK=true`
All stories and storage's tests were run so, and the real processes' tests of seeds, backups, purges and erasures. Those last passed, as did the stories of power cuts.
So did `twinlab chaos --duration 2m`, without `--timing`: 22 faults, 48,677 events and no violation.

| what failed | why |
| --- | --- |
| 13 stories that damage a body | They did that before it was in its file. They pass now that `AwaitSegments` knows of the 5 s. |
| `TestAFrameThatIsOnlyTornCostsNoRebuild`, `TestNothingCountsOnAVolumesFileOnceItsSyncHasFailed` | By their code, they too count on a ring that is settled in 100 ms. |
| `TestARingsPagesAreUsedAgain`, `TestATornTailIsCutOff`, `TestSkimmingReadsAheadOnlyFromASlowDisk` | They assert what is meant to differ on such a disk. |
| `TestOpeningAMailboxBehindABacklogTakesTwoRoundTrips` | **The product's, and not traced.** Behind a backlog on a narrow link, a body that only the peer has takes up to 199 ms, where it took 132. |

## Measured
`twinlab bench disks`, three runs on a busy machine: a rebuild 121, 120 and 121 MB/s, and a refill **118, 116 and 115, which misses 120**. Between its start and its end the first refill ran at 127.
The rest is about a second, once, and the survivor's 24 seeks a second. No cheap gain was found.

The acks' p99 was 21 to 32 ms in all seven rows, so that of 0.2 s did not come back. In five rows each slow or large delivery was printed. The five over 2 MiB took 18 to 31 ms, and the only slow one, 107 ms, had 170 KB.
Our guess is that it waited for a new segment or for room in one, the only steps of a small delivery that touch the volume.

## Read, and found sound
- **The trial.** The test machine's virtual disk says that it rotates. In 300 trials the quickest of ten writes never took 0.1 ms, against a bar of 3. A network disk that always takes over 3 ms does count as seeking, and stays so unless it reads at 600 MB/s. That costs it the digests, and a search's reads ahead. It was not measured.
- **The host's queue.** A frozen server costs the others 5 s, once. No wait is longer, so with over twenty busy servers on one disk the turns overlap.
- **Digests** go in the batch that deletes the entry, and an erasure's scour compacts their keys too.
- **A seed's files** get their names only after their shared sync. That now has a test, but no real power cut.
- **`Dir.Cut`** leaves under a page, which a scour counts as garbage.

## The changed checks
6cb02fbb, f3d40f16, 3fb3c4fa, 1087412e, 48e5f732, and the changes to `TestDeletedMailDoesNotCrossAgainAfterASeed` and the cache's tests, are as strict as before or stricter.
`TestEachBenchmarkRuns` had stopped asking for a figure that was renamed, and asks again.

## Not done
The parity and the fixes were only read, beside their own tests.
One corner of RN6 remains by the code: a folder that was further ahead of its peer than the skip goes only one modseq on, which a ruined frame may have used.
