# A test of the quicker catch-up (63ba4bd3 to bfa95cf2)

All ran on unchanged servers. Each find was also run on 63ba4bd3, where it doesn't show.

## Finds
| id | rank | what goes wrong |
| --- | --- | --- |
| DB4 | 2 | After a disk is lost between a record and its body, the stand-in's bodies reach only one side. Status says OK. |
| DB2 | 2 | After an outage longer than `keep_deleted`, expired mail crosses as records with no bodies. `undelete` fails, and a hold raises a false loss. |
| DB1 | 3 | Status stays at WARNING while deleted mail is on one disk for over 60 s. |
| DB3 | 3 | The line for joins makes clients wait four times as long while bodies fill the link. |

## What held
- **Random outages:** 35 rounds in 7 seeds, with up to about 2,600 deleted messages. They had partitions with changes on both sides, kills and cuts in the catch-up, and narrow links. Two seeds began with 1.3.0 on one side, and a kill from the third round on upgraded it. After each OK, each side alone listed each deleted message once, and the live mail was the same.
- **Between record and body,** once each: a kill, a backup and its check, a legal hold, `undelete --alone` and then a purge, an erasure, an old copy of the receiver's disk, and a replaced machine's hand-over. So did a lost disk with a quick stand-in.
- **Power cuts** on the receiver: two between record and body, and two just after OK.
- `keep_deleted = 0` on one side.
- **A start on a full disk.** The side serves. It keeps none of that deleted mail, as before (RC6).
- **The line:** 2,500 clients beside a peer that was paused, stuttered or had a frozen disk, and in a rebuild. Nothing hung.

## The simulator
By reading, the rehearsal is no less strict. The rebuild's rehearsal runs under the same condition, with the same comparison. The new one only adds checks.
It has gaps. It sets `Age` to 0, so it can't see DB2. It checks only that a body is listed as awaited, and the simulator never clears that list. So it can't see DB4.

## Leads
- A sender's old disk is put back after a new one was rebuilt. Deleted mail that only it has stays on it alone, and status says OK. 63ba4bd3 does the same. Seen once on each.
- `LodgedBin.Lacks` counts no record that lacks its body. A doubtful stream may then look as if it had nothing new.
- Not tried: a fleet's move of an account with such records, seeds, restores and off-site copies between record and body, missing volumes, a receiver that is crowded but not full, power cuts on the sender, and accounts with over a few thousand messages.
