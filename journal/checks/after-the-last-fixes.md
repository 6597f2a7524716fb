# The promises, after the last fixes

05353bf is the last of these fixes to change the server. Only documents, one test of an open bug and `packaging/frozen-commit` have changed since.
The runs below were chosen, and their records judged, independently of the fixes and of each other. We started them ourselves.

The first had made about 80 runs on 90f9672 to 9421e44, at loads of 70 to 230. None lost, doubled or revived mail beyond the documents' limits, or gave one UID to two messages.
They found B26 and A3. R8, R11, Y4, J14 and N1 broke promises.

## The runs on 05353bf
**No run lost, doubled or revived mail beyond the documents' limits, or gave one UID to two messages.** Of 44 runs, 35 passed and 9 reported a breach. All started and finished. The first batch took 727 s.
The judge wrote none of the code. No seed was run twice. Seeds from 1477 are a second batch of seven scenarios, begun in case the first ran out of time. Both batches count.

**The machine was starved.** It has 32 cores. Its load was 39 at the start, over 120 within a minute, 211 at most, and 15 at the end. A simulator, builds and other tests shared it.
Data was on a tmpfs. The promised times are for machines that aren't starved. So a wait that held says more than one that broke.

| run | seed | result |
| --- | --- | --- |
| The frozen checker, all faults, 8 min | 1400 | D16 x22, up to 3.8 s, all in one round of two silences: **R8**. |
| test/check, all faults, 8 min | 1401 | D9 x2: **R11**. Both deliveries began within 25 ms of the start of a one-way silence. D16 x29, up to 3.8 s, all in one round of two silences: **R8**. |
| test/check with an operator, all faults, 9 min | 1402 | D16 x12, up to 3.8 s, in two silences: **R8**. D33 x48: **J14**. The first came just after the first lost disk. Each listing had as many messages as its source. In the samples read, only UIDs differ. |
| `twinlab chaos`, all faults, timed, with a flood | 1403 | D16 x6, up to 8.8 s, on the sound side as its peer began a rebuild. **A new find: no known issue, and no cause traced.** See below. All its other checks held. |
| test/check with an operator: cut, silence, kill | 1405 | D9 x1: **R11**. The delivery began 73 ms before the cut. The doctor then falsified this record in 69 ways, and all were caught. |
| test/check: bulk | 1415 | D25 x2: two links ended in one `slow-join`, with a lease of 500 ms. That fits the silences of the checker's own relay, which its README describes. |
| `twinlab scenario`: size of rebuild | 1417 | Passed, but a million messages took 169 s to be safe. That is over the 60 s. It fits limit 4. |
| `twinlab scenario`: size of promotion | 1418 | D17: safe after 276 s, and the owner waited 201 s: **N1**. These are worse than any figure on its page. |
| `twinlab scenario`: size of views | 1419 | D17: safe after 218 s, and the owner waited 53 s. It fits what is left of **N1**, though this was an outage, and the README names only promotions. |
| `twinlab scenario`: backlog after an outage, 100 Mbit/s | 1420 | D16: opens took 2.2 s at p99, and the limit is 1 s. **Probably the starved machine, but not proved.** See below. |
| `twinlab scenario`: size of store | 1479 | Passed, but took 67 s to be safe. That is over the 60 s. It fits limit 4. |
| `twinlab chaos`, all faults, timed | 1404 | Held. |
| A fleet, with moves between pairs | 1406 (mixed faults); 1407 (lost disks); 1408 (disks lost in mid-move); 1409 (accounts that share, moved one by one) | Held. |
| The frozen checker | 1410 (default); 1411 (fast); 1412 (bulk) | Held. |
| test/check | 1413 (default); 1414 (fast); 1416 (an operator and long cuts) | Held. |
| `twinlab scenario` | 1421 (backlog after a partition); 1422 (backlog at 2 Mbit/s); 1423 (silence); 1424 (restart); 1425 (slow disk); 1426 (slow disk, returning); 1427, 1477 (slow disk, power cuts); 1428, 1478 (slow disk, partition); 1429 (size of store); 1430, 1480 (a huge message); 1431, 1481 (a large message at 2 Mbit/s); 1432, 1482 (mbsync); 1433, 1483 (list-status) | Held. |
| `twinlab bench` | 1434 (hot); 1435 (catchup); 1436 (churn) | Held. |

"Fast" and "bulk" are the loads in test/check's README.

- **The waits in 1403.** The run printed five of the six. All five were in the folder that takes the flood, in two accounts. Two, of 5.0 and 5.3 s, began a second after the peer linked to be rebuilt from damaged metadata.
  Three, of 3.1, 4.8 and 8.8 s, spanned or followed the link of a peer that had lost its disk. Each rebuild took 12 s. The load was about 210 and 160.
  An earlier run (1210, on 90f9672) had two waits of this kind, also untraced, and the older run 913 had similar ones. No known issue names them. R9 is about narrow links, and limit 4 about the side that is behind.
  The sound side may have been waiting for flood mail that its peer took, which would be close to both. That is a guess. Count it as an open breach of D16.
- **The opens in 1420.** In the catch-up, every request to a small account that took over 1 s began in one spell of five seconds. Logins and the other side's deliveries were slow then too, and the load was about 150.
  The checker of 1405, a separate process, noted its only stall at about that second. But the returning side also became current just then, with an account of 125,000 messages.
  So a cause in Twinbox is not ruled out. Nothing was refused, stale or renumbered. The large account's owner waited 24 s, which is limit 4. This run needs repeating on an idle machine.

## Promise by promise
This table is for these runs only. "Held" means that no run showed a breach.

| promise | result |
| --- | --- |
| B1, B3-B8, B10; D1-D8, D10-D14, D18, D19, D21-D23 | Held. |
| B2, D17 | **Broken** for huge accounts with long keywords (N1). A huge rebuild and a huge STORE also took over 60 s on this starved machine. Held otherwise. |
| B9, D15 | Held on lone pairs. Not fully judged in the fleet. |
| B11, D9 | **Broken** (R11). Y4 and N9 did not show. No cascade in `bench hot`. |
| B12 | Held at 20,000 mailboxes. 400,000 **untested**. |
| B13 | Held: nothing reappeared, and `bench churn` was level at 240,000 messages. |
| D16 | **Broken** (R8, and six untraced waits beside a rebuild). One backlog run missed its p99, for a cause that is not proved. Owners of huge accounts waited far longer (N1, limit 4). |
| D20 | **Untested** as such. Only touched, by clients that act on old UIDs. |
| D24 | Usage and `+Folder` held. Full quotas **untested**. |
| D25 | Held with the default lease. Two links ended with a short one (1415), which fits the relay of the checker. |
| D26 | Filing and redirects held, also with lost disks. In 1403 an empty disk took four messages and left them in INBOX, which sieve.md allows when the peer does not bring the script within a second. B26 is fixed and did not show, but its own case was not run. Vacation and the comparison with Pigeonhole **untested**. |
| D27 | Held: moves between accounts and revocations, also across moves between pairs. |
| D28 | Only that known names and aliases never bounced. Databases and broken account files **untested**. |
| D29, D32, D35, D36 | Held on a lone pair. `inspect`, wrong clocks, and an operator in a fleet **untested**. |
| D30 | Held, on only a few damaged files. |
| D31 | Held: empty, old, restored and replaced disks. `declare-gone` **untested**. |
| D33 | **Broken** (J14: imported mail gets other UIDs after a lost disk). Exports held. Upgrades and imports from Dovecot **untested**. |
| D34 | Held over 551 hand-overs in four runs. A3 is fixed and did not show, but its own case was not run. etcd's roles, TLS and restores **untested**. |
| D37, D38, D40, D41 | Held as far as the intruder goes. Tokens, master users, routers' secrets and the console **untested**. |
| D39 | Only input limits and memory, which held. The p99 (`bench bully`, N3) **untested**. |

These runs did not aim at the README's other known issues, among them those that can lose mail (K2, J18, J27). That they did not show is no sign that they are gone.

## The simulator: 750,000 fresh seeds, and not the million
| commit | seeds, from | failed |
| --- | --- | --- |
| 90f9672 | 100,000, from 810000001 | 1: [E13](../bugs/E13-a-drop-fell-behind-a-deletion.md) |
| d2a6830 | 50,000, from 830000001 | none |
| fea1751 | 200,000, from 840000001 | 1: [E14](../bugs/E14-a-poured-delivery-beside-its-double.md) |
| f6c847e | 50,000, from 850000001 | none |
| b9d4b63 | 300,000, from 860000001 | 4: [E15](../bugs/E15-a-shifted-double-was-not-rescued.md), and the three of [E16](../bugs/E16-three-seeds-undo-a-change.md) |
| 05353bf | 50,000, from 870000001 | none |

All six fail on 90f9672 too. E14 and E15 lost mail, and both were in the rules for a delivery that both sides took. At that rate, more seeds would probably find more there.

## The rest
- **`make mutations`** on 9421e44 was stopped early, in the 55th of its 76 rows. 51 were caught. Three were not built, as the build cache was trimmed under them. The rare mutations and the other rules were not reached.
- **`twinlab bench bully`** on 1100899, on a shared machine: 34 of 38 attacks passed. The others' p99 was 810 ms for logins under `spray` and 244 ms under `botnet`, and for deliveries 156 ms under `pop3-flood` and 119 ms under `sieve-crowd`.
  That is [N3](../bugs/N3-others-miss-their-100-ms.md), though `pop3-flood` had not shown it. Nobody was refused, and no link broke.
- **The upgrade from 101206c** passed, a few commits before 05353bf, and that from 93975be on it.
- **[The costs](../cost-of-the-fixes.md):** 400,000 mailboxes were safe in 49.1 s.
