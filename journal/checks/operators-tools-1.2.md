# The operator's tools, after 1.2.0

An independent test of commit aadbdee6, on real processes. It covered the upgrade from 1.1.0, backups, the off-site copy, restores, undelete, holds, export and status.
No run lost live mail. The ten finds leak mail, bring deleted mail back, or leave some out with exit 0.

## Finds
The ranks are model-labelled. Each script showed its bug twice, and its control held.

| id | rank | what goes wrong | in 1.1.0 |
| --- | --- | --- | --- |
| OY1 | 2 | `undelete` and `restore account` show guests mail that was deleted before the folder was shared. | yes |
| OY2 | 2 | `restore account --at` revives mail that was purged or deleted before that time, from a dead side's copy. | yes |
| OY5 | 2 | `restore account --alone` puts private mail in a folder that the other side has shared. BH5's fix missed it. | yes |
| OY6 | 2 | After a restore to an earlier time, `restore account` gives a name's new owner mail from the abandoned copy. | yes |
| OY7 | 2 | The runbook's two steps for a dead side bring back mail that was deleted between them. | yes |
| OY3 | 3 | `export --all` leaves out an account whose line is missing, and exits with 0. | yes |
| OY4 | 3 | A restored side dates old deletions today, so `--deleted-since` takes them. | yes |
| OY8 | 3 | A purge leaves the copy in quarantine, and `release` brings it back. | no |
| OY9 | 3 | After an upgrade, `undelete` takes the older of two deletions, and so the wrong folder. | no |
| OY10 | 3 | `restore account` leaves a dead side's held mail and scripts behind, and exits with 0. | yes |

The pages of T11 and RJ1 mention the causes of OY7 and OY4. The manual and the list of open bugs don't.

## What held
- **The upgrade,** in both orders, and back to 1.1.0: six switches, with 14 accounts that had scripts, aliases and quotas. Listings, ids, dates and UIDLs stayed. No retry doubled a message or a redirect.
- **Commands across releases:** some 90 commands, in each of five mixes of command and servers. A sixth mix did not start, as its port was taken.
- **Random stories on a lone pair:** 17 ran to the end, with some 400 faults and commands. Each ended with a restore of the pair from off-site. Live mail always matched the model.
  Seven more runs stopped at a warning after a restore on a new machine. In the three that printed it, it was the documented quarantine. The checker then learnt of that.
- **Random stories in a fleet:** six, three of them with 1.1.0, and 107 steps of moves, holds, purges and restores. Mail, deleted mail and holds matched.
- **Load:** three upgrades with 56 kills of sides and of the follower, while it pruned. `restore server --at` gave back all 13,224 messages, once.
- **Monitoring:** all 221 metric and JSON names that 1.1.0 showed are still there. The alerts and the dashboard name none that is missing. In 2,761 probes, through an upgrade and a change of key, one side was always ready.
- **Single cases:** ten rounds of delete and restore, a purge after a released hold, erased accounts in an old backup, a pair restored twice, one machine only, and 16 odd folder names in an export.

## Leads
- Under a legal hold, mail in quarantine can only be released to its user. Until then `export --deleted` exits with 1.
- `quarantine release` puts mail in a folder that has been shared since.
- `quota --all` and `account list --removed` don't mark a removed account's hold.
- A flag that is set on 1.1.0 just before a deletion can be missing after `undelete`. That was seen once.
- After a dead side's restore, one undeleted message went to its folder's old name. That was seen once, and not traced.
- By reading, `restore account` passes over the other side's copy in silence if its keys differ.

## Not tried
Buckets and their locks, encrypted backups, volumes, full disks, databases, the .deb and systemd. The console's code was only read.
