# An independent test of the changed merge and rebuild

At 083610a4, on real processes. It read the changes to deliveries, manifests, volumes, commands apart, snapshots and clones, and FL0's.

## Found
MR1 to MR6. Each showed at least twice, and its control held. MR6 is new, and 1.1.0 has the others too. The scripts of MR2 and MR3 need mr_lib.py, and what AT1's does.

## What held
- **Load, with a checker of its own.** Two runs of 170 s, one beside a 1.1.0 peer: 29,000 messages and 4,900 deletions, with scripts, `+Folder` and retries. The faults were kills, stops, pauses, cuts, new disks, new machines, old disks, restores and rolled-back machines. A side was drained before its disk was taken. Nothing was lost, doubled, misfiled or revived, and no UID was used twice. No delivery got a 4xx, and nothing went to quarantine.
- **Deliveries.** A sound side filed all 150 scripted deliveries within about a second, while its peer caught up or was rebuilt at 1 Mbit/s.
- **Manifests.** Eleven kinds of damage to a rebuilt side were each noticed and healed. A backup and an off-site copy of that side restored with no false alarm.
- **Volumes.** A copy, and then an empty folder, were mounted over one of two volumes again and again during 50 deliveries. All mail was there after that volume had retired.
- **Commands apart.** `undelete --alone` and `restore account --alone` on both sides made one message. `acl remove` acts on its own side in a fleet too. The scripts of OP10, OP11 and FL0 hold.
- **Quarantine.** `release` and `undelete` give one message, in either order. A clone's emptied Trash and deleted folder are kept. A snapshot with its memory lost nothing on a slow link. Beside 1.1.0 it was rebuilt and status named the quarantine, but its release was not checked.

## Stated costs that were seen
- An old disk whose peer is down gives 451 for a retry, and for a `+Folder` that it has. D15 excuses only unknown ones.
- A user at 54% of the quota archived mail by COPY and EXPUNGE on a machine that was then replaced. Once that booted, the quarantine put the account at 109%, and new mail got 452. 1.1.0 took it.
- The same bytes after the retry window get 250 and are dropped on a side that is being rebuilt, while its peer files them. postfix.md has that limit.

## Leads, by reading only
- A resumed copy that only took deliveries has no `Used`, so `admit` may take only its log, and lose that mail.
- `mayBeOnlyCopy` leaves out posts, so a snapshot's waiting redirect may be dropped.
- `endangeredBy` sees neither a clone's erasure of an account nor an import's deletions. One try with a removed account was refused as a spare.
- Two tombstones of one message each keep their own disposal. If one side gave it up and a user deleted it on the other, a retry may be filed on only one.
- Not tried: a crash right after `admit`, J39's new refusal of honest sides, damage to the manifest after a restore from off-site, and FL0 beyond its own script.
