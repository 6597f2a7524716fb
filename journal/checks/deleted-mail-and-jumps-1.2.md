# Check TB: deleted mail, skipped UIDs, `admit` and the log's order

An independent test of de5b2999, 8d307366, 53b99804, 4d05fbe8, f1b45b3f and ed15a62d, on real processes built from de70591b, and on 1.1.0. It found TB1 to TB7. Each showed at least twice, and each control holds.

## What held
- Six random runs, of about 50 faults each, against an exact model: stops, kills, starts alone, new disks, and restores from backups that were taken in an outage. Two also switched sides between 1.1.0 and this release. Clients worked between the faults, one at a time. No live message or flag was wrong, and no UID was used again or went down. Nothing was renumbered beside a clear witness. Status always returned to OK.
- In the four runs without 1.1.0, both bins ended with the same count, and `undelete` brought every message back. It brought two only where a client had made a copy. The two mixed runs lost deleted mail, as rebuilds on 1.1.0 and TB2 would.
- Eight earlier runs had a disk near 75% full, so their bins prove nothing. They didn't wait for a clear witness, and some rebuilds renumbered mail, as on 1.1.0.
- `at-guard-plain-restores`, in six modes, also mixed.
- `admit` with either release on either side keeps the mail. A revocation is kept only with this release on both. A snapshot's old lock, hold and revocation don't return.
- A restored disk that starts 18 times alone revives nothing.
- An erasure's rewriting under deliveries, then a kill, going back to 1.1.0 and upgrading again. So did 240 checked backups beside it, and a restore from the last.
- Holds outlast new disks, and a restore with only one machine's list left. A hold that is released on 1.1.0 stays released.
- Copying deleted mail makes no client wait at 8 Mbit/s. It ends though the link is reset every 12 s, or a body has rotted.

## Leads
- `resume` after a lost witness now gives the outage's mail new UIDs, where 1.1.0 kept them. That seems meant.
- By reading: a skip after 97 days alone is half of `MaxUnagreed`, so `NearLimit` would warn after one message.
- By reading: `copyBinned` reads a whole bin for a record that is not in it, as after a purge.

## Not run
The off-site copy, fleets and moves, snapshots with memory, wrong clocks, full disks, handoffs and long scripts (LO2, LO3), and faults under concurrent load.
