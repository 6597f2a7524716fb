# An attack on the off-site copy and the backups

Somebody who had written neither followed [the runbook](../../docs/runbook/off-site.md) on real processes, with a folder and with MinIO on loopback.
Faults lost no mail. The nine bugs, K70 to K78, came of setting machines up as the manual says, and of an operator's next step or mistake. Each has a test that was seen to fail.

## What broke
| tried | result |
| --- | --- |
| Accounts made with `account add`, pruning for several times `--keep`, and a restore | [No side could be restored](../bugs/K77-pruning-took-an-account-file.md), in 4 runs of 4. One run after the fix held. |
| A rollback on one machine, and then `restore server` on the second | [The live mail was deleted again](../bugs/K76-a-second-restore-undid-a-rollback.md). |
| One erased account, without a rollback | [There was no way](../bugs/K78-an-erased-account-could-not-be-restored.md). |
| A rollback on the same machines | [The accounts landed where the server can't write](../bugs/K70-a-restore-replaced-the-link-to-the-accounts.md). |
| A target with other files, or another pair's | They were pruned: [K71](../bugs/K71-pruning-deleted-other-peoples-files.md), [K72](../bugs/K72-another-pairs-follower-pruned-the-history.md). |
| The status of a pair with only one side copied | [OK](../bugs/K73-status-overlooked-a-side-that-was-never-copied.md). |
| A side that died with mail of its own | [`restore account` found none](../bugs/K74-a-lost-sides-copy-was-ignored.md). |
| Only the rights that the runbook lists | MinIO wants `s3:DeleteObject` too. Before [K75](../bugs/K75-a-refused-deletion-was-taken-for-a-lock.md) was fixed, nothing would have said so. |

## What held
| tried | runs | result |
| --- | --- | --- |
| Deliveries, moves and expunges on both sides for 30 s, with `--keep 8s`, under random kills of the follower and the sides, and partitions. A third of the runs ended apart, and a third after a rebuild. Then `--check --at` for each point of the last 7.5 s, and a restore with `--at` on new machines. | 6 seeds, before the fixes and after | 582 points were sound. Of 14,736 messages tried, none that was due was missing, none was doubled, and none came back. |
| Both disks emptied under a follower, for seven times `--keep` | 2 | All was restored. |
| Three rollbacks to one moment, with new mail after each | 2 | With 4 s between them, each had a new UIDVALIDITY. **Within about 3 s they had the same**, as it comes from the clock. See [D84](../bugs/D84-two-quick-restores-shared-a-uidvalidity.md). |
| A rollback, and `restore account --at` for the later mail | 1 | It came back. The password was the one from before. |
| A new machine restored beside a peer that lacked three of its messages | 1 | They were handed over, and the UIDVALIDITY stayed. |
| MinIO stopped with a signal | 1 timed | 200 deliveries took 1.21 s, against 1.24. The copy caught up afterwards. |
| The connections of two restores, and of checks with wrong credentials and with none, under strace | 1 each | On the network, only to the endpoint; with none, to nothing. The code takes credentials from the environment alone. |
| The backup token: `loss acknowledge`, `export`, `undelete` | 1 each | Refused. It may run `--unfollow`, which silences the alert. |
| Backups of 50b7ed17, plain and encrypted, continued after an upgrade; the encrypted one restored; each release's command against the other's server | 1 each | Sound, and only what was new was copied. |
| A backup of 340 MiB: the command killed five times, the server twice | 1 | Each went on, and the results were sound. |
| Damage in an old file: with a new time, with its old time, and after a `--check` | 1 each | Mended by the next run, the 59th, and the next. |
| The command with which `.ci/run` installs MinIO, into an empty folder | 1 | The tests pass with that MinIO. The script as a whole was not run. |

## Left
These come from reading the code, and were not run.
- A sector that can't be read in a folder target stops a restore. It names the file; move that aside, and the rest is restored.
- Whoever has the bucket's credentials can add points whose names hide sound ones. A lock keeps the history, but it must then be copied to a folder and sorted by hand.
- A listing of a bucket has no time limit of its own, so one that stalls in mid-answer would hold up pruning and the locks. Since fixed: [D81](../bugs/D81-a-listing-could-wait-for-ever.md).

Not tried: Amazon's S3, systemd, a fleet, and stores over 350 MiB.

## The tests that were changed
| test | verdict |
| --- | --- |
| `TestABackupOfDamagedMetadataFails` | It now copies the files, as they are checked while they stream. It wants the same error. Looser only as was decided. |
| `TestABackupWaitsForBodiesThatAreStillOnThePeer` | Only the calls differ. As strict. |
| The tests of upgrades | They have gained a case. |
| The benchmark's row `offsite` ignores the order of restored mail | Fair. Every folder is numbered afresh, and it still compares each message's bytes, date and flags, in both directions. |
| A backup checks CRCs, and no longer hashes | Looser, and the manual says so. What a disk does to a record is still found. Only bytes that were wrong before they were written pass, until the scrub, `verify` or `--check`. |

A failure to prune or to renew a lock showed only in the follower's log. Status and an alert now tell of it: `TestStatusWarnsWhileLocksCannotBeRenewed`.
