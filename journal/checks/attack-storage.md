# The attack on the fixes for damaged files, planned stops and readiness

By somebody who wrote none of them: K6 (the files), S12, S4, K3, S1, U8, S3, U11, S2, N8, K12, O2, O8 and O4. Each file in `journal/bugs` has the details.

## What broke
| id | what | now |
| --- | --- | --- |
| S3 | `meta` deleted beside an earlier `meta-damaged`: mail in the outbox was dropped, in silence. The fix had caused this. | fixed |
| S3 | A lost log, and an outbox with a flipped bit or none: taken for an old disk, in silence. | fixed |
| S3 | No metadata, and a flipped bit in the base: taken for an empty disk, in silence. | fixed |
| S3 | Both have cleanly lost their ends: the same. | open, with a test |
| K6 | An obsolete table brought deleted keys back, in a merge without the manifest. | fixed |
| K12 | A stop after a reset of the link, or while a flush waited for room, left new mail hidden on the peer. | fixed |
| O2 | A stop just after a start did not say what it left. | fixed |
| O4 | A slow or full side with all the mail left its clients to a half-rebuilt one. | fixed |
| O8 | The only side was "not ready" while a sync waited for room. | fixed |
| G1 | A stop never ended while a command waited for room. | fixed |

Each new test of a fix was seen to fail without it.

## What held
- **False alarms.** Starts after a loss of power at random writes of a first start, a restart, a partition and a `verify` (12 stories) found no damage. Nor did 308 runs of `verify` beside 20,000 deliveries and a peer that was killed 61 times.
- **The serial sync.** `twinlab scenario slow-disk` (running, returning, partition, power-cuts), `silence` and `restart` passed. So did `chaos --timing` with 51 kills, stops, power cuts, and slow, hung or full disks; its logs have no recovery.
- **Random damage** after random work (bits, cuts, zeros and deletions, in one or two of the log, the manifest and the outbox): in the end, only the open case above lost anything without a gap, and no single harm made a gap.
- **Real disks:** a recovery without a manifest on a full tmpfs; `/readyz` with one or both disks hung or slow, and with a full one; stops under a flood, in a catch-up, both at once, and beside a slow, hung, frozen or full peer.

Not tried: the filling of the outbox's gaps in the middle of a move between pairs (read only), and a file system on which even `statfs` hangs.

## Tests that the fixes changed
- `TestPowerLossAtEverySyncOfARecovery`, `TestDamageOnTheOnlyDiskCostsOnlyWhatItTouches`: stricter.
- `TestSidesThatHearEachOtherAreNeverBothLeftOut`, in place of `TestASideYieldsOnlyToOneThatServesAndStays`: it had lost the check that no side stands by for one whose disk is full. That is back.
- `scan_test.go` and `switch_test.go`: only a new result, and a helper. The review's tests have lost only their marks.

## A second look
The later fixes of S3, K6, K12 and G1 were only read. No loss was found, and they loosened no test. One suspicion was later reproduced, and is fixed: G1's limit didn't cover what `Run` had deferred.
A stop waited there for a fleet's work and for Postfix's requests, so one of those that was stuck on a hung disk left the stop to systemd's 30 s.

## A third look
By somebody else again, with scratch tests on real processes. Each had deliveries and deletions, and compared every message on both sides in the end.
- **Each kind of file** of a data folder, and the witness, had a bit flipped, or was halved, emptied or deleted: linked and apart, under a running server and after a kill (208 cases). Only a body that was on that disk alone was ever lost, and `loss` and `verify` then exited with 2.
- **The log and the outbox together**, in the same 16 ways: each raised a gap, the clean cuts too. That was S3's open case.
- **Reads, writes and syncs that failed** with EIO, through `strace`, at a start and under work, linked and apart (48 cases): nothing was lost or revived, and nothing was left to an operator.
  In two, a sync failed while Pebble was opening, and one of its compactions then panicked. That start was failing anyway, but its log has a stack in place of the error. The next start was sound. This is [J8](../bugs/J8-panic-at-a-failing-start.md), since fixed.
- **Backups**, with each kind of file harmed before the backup or in it (48 cases): each was refused, or restored whole, but for a damaged label. That was copied with exit 0, and the restored server would not start. Fixed: see S6.
- **O6:** backups beside one that was named in 2099, or `.incomplete`, held. One that is named in the very last millisecond of the year 9999 does not. That was left.
- **Only read:** G1's second fix, where everything that `Run` defers has a limit. S12 was not looked at again.

## The bodies
By somebody else again, who read `body`, `segment`, `outbox` and `bodysync`, most of their callers, and the backup. Four bugs were new, and are fixed. Each test was seen to fail without its fix.
- [T1](../bugs/T1-backup-shared-a-damaged-copy.md): backups went on sharing a file that had been copied with damage, and exited with 0.
- [T2](../bugs/T2-checksums-cleared-wrong-bytes.md): right checksums cleared a copy that was known to have the wrong bytes.
- [T3](../bugs/T3-missing-file-went-unlisted.md): mail in a deleted file could go unlisted.
- [T4](../bugs/T4-unread-tail-was-cut.md): what a recovery could not read could be cut off as a torn tail.

What held, in scratch tests of one body store, with those fixes:
- Four owners stored, held and dropped the same 41 bodies (empty to over 2 MB) beside collection and scrubs. One in 25 of the segments' operations failed with EIO, ENOSPC or EMFILE, syncs aside, and the power was cut at random. In 1,044 starts and 52,000 references, none lost its body.
- 6,000 bodies of base64 in odd widths, with stray bytes, came back exactly.

**Only read, and nothing found:** the references of a large COPY, a rescue, a rebuild and a move; pushes that race fetches; the outbox's renewal. Not tried: bodies near the 2 GB limit.

**Suspected from reading, and not reproduced:**
- A bad sector in a file that a backup must copy fails the whole run, with a non-zero exit, until that file has been collected.
- The server checks a file by reading it a second time. If only the read that was sent gave wrong bytes, with no error, only `backup --check` tells.

## A random driver over a whole pair
By somebody else again. Three accounts deliver, append, copy, move and expunge shared bodies (empty to over 2 MB) on both sides, beside collection, `verify` and backups. A model says what must be there under which UID, or be named as lost.
Whenever both sides called themselves safe, a crash image of each disk had to hold every body. The driver was scratch, and is not in the tree.

| faults, mixed at random | runs, about | found |
| --- | --- | --- |
| Power cuts at any write, up to three in a row and in starts, that keep 0 to 100% of what wasn't synced; partitions; empty, restored and recovered disks; rot on one side | 300 | nothing |
| EIO, ENOSPC or EMFILE at 1 to 50 calls in a row on bodies | 350 | [G4](../bugs/G4-one-failed-read-of-a-body.md), and [G3](../bugs/G3-own-disk-blamed-on-the-peer.md), which reading had suggested |
| Rot and deleted files on both sides, with all of the above; then the mail is supplied again | 800 | the last case of [G5](../bugs/G5-hidden-for-good.md) |
| An error at any call on the metadata, the outbox or the witness, syncs and starts too; seconds of ENOSPC on any part | 200 | [J8](../bugs/J8-panic-at-a-failing-start.md)'s false damage, and a lead to [G6](../bugs/G6-failed-write-hung-the-server.md) |
| 101206c loses power on both sides in such a run, and this build takes over, with up to two more cuts in each first start | 89 | nothing, and each label said format 5 |

Reading found G5 itself, the witness's read ([S1](../bugs/S1-one-failed-read.md)), and four more cases of [T2](../bugs/T2-checksums-cleared-wrong-bytes.md). Both suspicions there were right.
[V1](../bugs/V1-an-earlier-build-served-newer-data.md) held: until the label is written nothing has been served, so 101206c can do no worse with such a folder than with its own.

**Not covered:** the disks were in memory, so direct I/O, `fallocate` and the cutting of tails were only read. A log that Pebble can't start, or a failed sync of a backup's folder, still ends the process with Pebble's panic; nothing is lost.

## A second driver, on those fixes
By somebody else again, with scratch drivers.
- **A store as its own process, on real files.** EIO at each write, listing and opening of a folder in a first start, a restart, a recovery and the work after it: once, at that kind of call for good, or at all calls.
  Each of over 3,000 runs was followed by a sound start, those that ended in Pebble's panic too. No commit that had been acknowledged was lost. The start itself broke in four ways: see [J8](../bugs/J8-panic-at-a-failing-start.md).
- **`twinbox serve` under `strace`**, with 20 starts that failed late, two in a row: each exited with 1 and its error within half a second, so its lock kept nobody out. The mail was all counted afterwards.
- **Lost bodies in a whole pair:** [G5](../bugs/G5-hidden-for-good.md) held. [G9](../bugs/G9-scrub-chased-its-repairs.md) was new.

No power was cut after those errors, so whatever a failed sync had left in the kernel's cache was still there.
