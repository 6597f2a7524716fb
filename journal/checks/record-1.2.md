# RJ: the record (2b23a2a5)

## What was run
All of it ran on three cores, with default timing. Most runs shared those with others.
- **A new load checker**, 10 runs, of which 5 were in a fleet of two pairs: 176 rounds of faults, 20,000 attempts to deliver, 50,000 IMAP changes, 1,500 purges, 1,100 undeletes and 119 commands to move accounts.
  Faults: SIGKILL of one side or both, SIGTERM, pauses, cuts, resets, empty and old disks, new machines, restores from a backup and from off-site, and damaged metadata. Up to three more came during each catch-up. In a fleet, etcd was killed and cut off, and the move's command was killed.
  Load: Sieve, `+Folder`, retries on either side, APPEND, flags, moves, moves to another account, renamed and deleted folders, and legal holds. Three runs changed one message on both sides.
  Once status said safe, both sides were read in full, with their deleted mail. A lone pair was mostly read with its link cut.
  An eleventh run had four lies put in its record, and each was caught: lost, doubled and misfiled mail, and a wrong flag.
- **A comparison of paths**, 44 runs. A side does some thirty kinds of work while apart, rights, scripts and holds among them. That comes back by a backup, the off-site copy, a late disk, a replaced machine, a recovery, a gap or an upgrade, also with kills on a narrow link. The end must equal a plain heal's, also after a rebuild and a retry of every delivery.
- **test/check**, seeds 93001 to 93008: 130 rounds, 387,000 requests. Five runs were clean; see D9, D16 and D25.
- **Direct checks** of B12, D42, D43, D48, D60, D61 and D63. Each ran once or twice, and none was made to fail on purpose.

The host's disk was over 75% full for a moment, so deleted mail gave way, as it should. That spoilt the end of three load runs. It most likely explains two comparisons in which one message was not undeleted: both held when repeated. Later runs had a disk of their own.

## Each promise
| id | verdict |
| --- | --- |
| B1 to B10, D1 to D8, D10 to D15, D17 to D19, D21 to D24 | Held. No live mail was lost, doubled, misfiled or revived. B4, B6, D5, D7, D8, D10, D19 and D23 were judged mainly by test/check |
| B11, D9 | Held, but for the known three UIDs across the sides on a flapping network (1.10). No agreed UID changed in 36,000 looks, through rebuilds and moves |
| B12 | Held at a small size: 5,000 changed mailboxes took 1.3 s, and 1.7 s beside 40,000 unchanged ones |
| B13 | No mail came back with retry windows of 6 and 12 s. The metadata's size was not judged |
| D16 | 8 waits of just over 3 s in three runs on crowded cores. None in 21 rounds of new machines, pauses and restores on quiet ones |
| D25 | One link ended twice in a flap (known 1.30). Otherwise held |
| D26, D27 | Held: scripts, grants, revocations and moves between accounts. Redirects were not judged |
| D29, D32, D33, D35, D36, D38 to D41 | Held in the one run of test/check with an operator |
| D30 | Held for mail: deleted, emptied and damaged logs, tables and manifests. But see RJ1 and RJ5 |
| D31 | **Broken by RJ3.** Otherwise held |
| D34 | **Broken by RJ5.** Mail, UIDs, holds and deleted mail held through all moves. Delays were not judged |
| D37 | **Broken by RJ1.** Otherwise held |
| D42 | Held: 12,000 searches, also with `search/` deleted. Purged, expunged and erased words left both sides in 15 s, and an old disk in 40 s |
| D43 | Held: one warning through a partition, two rebuilds and an old disk; one ALERT; `grace` and `extra` |
| D48 | **Broken by RJ4.** Held under load, and through a rename and moves |
| D51 | **Broken by RJ1, RJ2 and RJ3.** TB2 also showed. Otherwise deleted mail was on both disks when status said safe |
| D52 | Held: no held mail was purged, and no hold was lost or came back |
| D53 | Held in 15 restores of the pair with `--at`, from a folder. Buckets and pruning were not judged |
| D55 | Held in 17 rounds of test/check with volumes |
| D56 | Held in 14 rounds of test/check with drills and `admit`. Reused UIDs were not judged |
| D57 | Held, with kills and pauses in rebuilds |
| D58 | Held for live mail. **Broken by RJ1 and RJ4** |
| D60 | Held with flaps, loss and a small MTU: waits of 1.7 s at most, two UIDs at most, linked in 5.5 s |
| D61 | Held with a disk of 20 operations a second |
| D62 | Held from 1.1.0, under load. 1.0.0 and format 4 were not judged |
| D63 | Held for seven commands in six states: sound, apart, one copy damaged, both, restored, and down |
| D64 | Held: two old disks, then one or both right ones; both sides restored |
| D20, D28, D44 to D47, D49, D50, D54, D59, D65 | Not judged |

## Leads
- A deleted record can outlive its message's return: after a deletion lost to a move, and once after an `undelete` beside a fault. If that message then moves to another account, `undelete` lists it again.
- A recovery from damaged metadata kept mail as deleted that had moved to another account. undelete.md says that only of an old disk or a backup.
- If both sides delete one message while apart, from different folders, their records disagree on the folder for good.
- A late disk's RENAME, DELETE, UNSUBSCRIBE and DELETESCRIPT are dropped if the account has moved away and back since. Its mail and revocations are kept. Seen once.
- A replaced machine's lock reached only one side, and status warned of different account files. Seen once.
- Not tried: rollbacks of whole machines, large accounts, full disks and wrong clocks.
