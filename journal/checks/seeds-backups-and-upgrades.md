# The operator's tools: seeds, the copy in S3, encrypted backups, and upgrades of a fleet

An independent test at aa152845, on unchanged programs as separate processes. The bucket was MinIO on loopback. For `fleet upgrade`, the "next release" was the same source with another version stamp, so no format or protocol changed there.

## Finds
Each showed in 3 runs of 3, and its control held.

| rank | id | class | what goes wrong |
| --- | --- | --- | --- |
| 2 | BU3 | loss | restoring a seed whose volume is mounted elsewhere deletes all its mail, and exits with 0 |
| 2 | BU4 | loss | an off-site point lacks mail that is deleted or purged before its round has fetched the bodies, and status says OK |
| 2 | BU2 | crash or hang | after a `fleet upgrade` that stopped, and another package, the agent restarts a healthy side for ever |
| 2 | BU1 | false status | `fleet upgrade` takes an operator's `host stop` back |
| 2 | BU5 | false status | `twinbox seed` takes a side that is 7% rebuilt for whole, and so does its restore |
| 2 | BU6 | false status | after a change of `--encrypt-to`, `restore account` passes over a dead side's copy, and exits with 0 |
| 3 | BU7 | false status | `fleet upgrade` passes over a running seed, which becomes a side of the old release |

## What held
- **`fleet upgrade` under load:** 4 upgrades of 4 hosts with 3 pairs, and 6,000 deliveries. Nothing was lost, doubled or renumbered, and no delivery was refused by both sides or waited 2 s. A host that died in its upgrade was healed, and the repeated command went on (1 run).
- **An encrypted copy in a locked bucket, under load and faults:** 5 runs. All had kills of sides, partitions or new disks; two also had kills of the follower, changes of its key and a frozen bucket. 48 `--check --at` passed. 46 restores of the pair to random times were compared with the record: nothing was lost, doubled or damaged. One deleted message was there in the four latest restores of one run, which had partitions. A move on the other side would explain that; the live pair was not looked at, and it was not traced. One more restore ended with mail in quarantine (see the leads).
- **The copy and encrypted backups through the upgrade from 1.2.0,** with a follower of either release: 2 runs. From before, during and after it, 24 restores of an account and 8 of the pair gave the same mail, flags and dates.
- **A pair restored from one fresh and one stale side,** after random mail, account, rights and script changes, and new disks: 14 runs. One differed in its deleted mail, as the manual says for a purge that a hold follows. **From two sides that were apart:** 16 runs. Live mail was always as the real pair had merged it.
- **A dead side restored from the bucket** handed over its mail, flags, moves, a new account and a lock, with and without `declare-gone`.
- **A fleet from 1.2.0:** 32 moves between old, mixed and new pairs, by either release's command, kept UIDs, modseqs, flags, deleted mail and retries. A side was upgraded, and a router replaced, with etcd away. Routers of both releases answered Postfix, nginx, SASL and ManageSieve at each step.
- **Going back** to 1.2.0 in 4 ways, with folders of thousands of messages and large STOREs, left the sides the same.

## Leads
- **One flipped bit in a file of mail makes `restore server` restore nothing,** from every backup that shares the file (run once, encrypted). It exits with 1. The off-site copy restores the rest in that case; an encrypted backup can't be put in place by hand.
- A pair that is restored on new machines from a time when it was apart puts deletions in quarantine, account by account, in 14 of 16 runs. lost-mail.md allows it; off-site.md says only that such mail stays deleted.
- `fleet restart` is an alias of `fleet upgrade`. After an unattended install, a change of settings upgrades the whole fleet, with no way back (by reading).
- A wish that BU2 leaves lies dormant, and restarts the agent, with no check of its pairs, when that version is installed later. With `--runner children` that stops every side there (by reading).
- `fleet upgrade` compares only version strings, so it misses a rebuild of the same version. `Host.Runs` doesn't compare a side's settings with the latest, nor ask whether the host's stand-in came back (by reading).
- Each repeat of `fleet upgrade` excuses a host that died in it for another `--patience`, and can put its healing off by as much. With short times it did not keep it from being healed.
- `backup --check` without `--identity` exits with 0 for a backup or a point whose clear manifest or header says that it lacks mail (by reading).
- After a change of `--encrypt-to` the follower can log "a part of the copy is damaged or missing" of a sound copy (2 runs).
- Not tried: BU4 with `account move`; a release that fails to start; a full metadata disk or a power cut in the upgrade from 1.2.0; a 1.2.0 clerk under etcd's roles; Amazon's S3.
