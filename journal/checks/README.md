# Runs and reviews

What was checked, and what that found. Each page is true of the commit that it names. The decisions are in [the journal](../README.md).

| entry | |
| --- | --- |
| [The second attack](second-attack.md) | What somebody else found in those defences, and what it left open. |
| [The history checker's runs](history-checker-runs.md) | What it found in Twinbox and in Dovecot. |
| [The runbook](runbook.md) | Each page tried as written, under systemd, and what didn't work. |
| [A first deployment](first-deployment.md) | Where a newcomer stumbled, and the promises compared with those before the rewrite. |
| [Separate machines](separate-machines.md) | The same check across machines, with real power cuts. |
| [The two designs, measured](two-designs-measured.md) | A peer that is behind, slow or silent, case by case, and a slow disk on one machine. |
| [Replacing the tests](second-design-tests.md) | What each test of the first design became, and what the new ones found. |
| [Checking the changed tests](changed-tests-check.md) | Whether each is as strict as before, which were tightened, and five faults that reading found. |
| [The second design, checked from outside](second-design-check.md) | The scenarios on separate machines, chaos, a separate client, and what they found. |
| [Reviews](review.md) | Reading the code to break it, with a test for each suspicion. |
| [`make test` on two cores](two-cores.md) | Where its time goes, what was saved, and what failed there. |
| [A review before the release](release-review.md) | Two faults in the newest code, and whether the tests that changed are as strict. |
| [600 pairs](600-pairs.md) | The second design as a routed fleet under faults, and a pair's cost at 20 and at 600. |
| [The last check from outside](last-check.md) | The hunt for a stale look, and the whole check again after the last fix. |
| [The promises, frozen](PROMISES.md) | What 101206c promised. [test/check](../../test/check/README.md) holds a running pair to that list. |
| Attacks on the fixes for [its bugs](../bugs/README.md) | By others than their authors: [links](attack-leases.md), [IMAP](attack-clients.md), [unsound disks](attack-gaps.md), [late disks](attack-late-disks.md), [storage](attack-storage.md), [names](attack-names.md), [filters](attack-filters.md), [commands](attack-commands.md), [the front ends](attack-front-ends.md), [the fleet](attack-fleet.md), [the link again](attack-link.md), [the merge](attack-merge.md) and [the operator's procedures](attack-operator.md). |
| [Independent checks](attack-testers.md) | None was by the code's author. What they found in the system and in its last fixes, two of which were undone. |
| [The tests that those changed](changed-tests-last-round.md) | Whether each is as strict as before. |
| [The promises, after the first fixes](after-the-first-fixes.md) | Every run, the two bugs that they found, and what still breaks. |
| [The promises, after the second fixes](after-the-second-fixes.md) | The same again, with the scenarios, the simulator and the mutations. |
| [The promises, after the third fixes](after-the-third-fixes.md) | The same again, with an operator, a monitor and an intruder in the record. |
| [The promises, after the last fixes](after-the-last-fixes.md) | Every run, promise by promise, with the simulator, the mutations and the bully. |
| [The attack on spares](attack-drills.md) | Restore drills, `admit` and the UID jumps: six faults, and two waivers of the simulator's taken back. |
| [The attack on deleted mail](attack-deleted-mail.md) | Undelete, purges, legal holds, full file systems, and a machine lost during an import. |
| [The attack on accounts](attack-accounts-apart-and-joining.md) | Account commands while apart, and the step from one pair to two. |
| [The attack on imports and logins](attack-site.md) | Odd sources, Sieve, charsets, login fields and databases; the import's speed and memory. |
| [The promises, after the known bugs were fixed](after-the-known-bugs.md) | What was weakened, every run, restore drills, upgrades, and a probe for clients that oversleep. |
| [The attack on the door](attack-the-door.md) | Crowds by each protocol and from one address, stalled clients, few open files, and status on mixed releases. |
| [The last changed tests before 1.1.0](changed-tests-before-1.1.md) | Whether each is as strict as before, a hole in the mark for known bugs, and a reading of the manual. |
| [The promises, after the faster catch-up](after-the-faster-catch-up.md) | What became a limit, every run, and crashes in mid-rebuild and mid-catch-up. |
| [The attack on batched joins](attack-batches.md) | Kills, cuts and an older peer in mid-batch; a delivery held by its neighbour; replayed seeds that no longer play as they did. |
| [The crowd](attack-the-crowd.md) | Old passwords against shared proofs, the gradual stop, and the rush. |
| [The attack on copy-only links](attack-copy-only-links.md) | Kills and lost disks under loss, an older peer, and healthy lines; a third UID with clients on both sides. |
| [The attack on the watermark](attack-the-watermark.md) | Clients, faults and upgrades while a backlog's bodies cross, and whether "safe" is true. |
| [The attack on snapshots](attack-snapshots.md) | Breaks, power cuts, full disks and backups in mid-rebuild, and the memory of large accounts. |
| [The attack on the shorter waits, and on snapshots](attack-waits.md) | Ceded leads, the 451 to a flood, rollbacks under load, mutual refusals, 50b7ed17's disk states, and which limits have proofs. |
| [The bully on three cores](the-bully-on-three-cores.md) | Nobody refused; times not judged; `sieve-crowd` is suspect. |
| [The promises, after the shared sync](after-the-shared-sync.md) | Every run, with packet loss, volumes and slow syncs in the record; a backup that lacked mail, and full lines that pass for bad. |
| [The off-site copy and the backups](attack-off-site.md) | Mail held under faults, and so did the backups. Following the runbook found nine bugs, K70 to K78; one made the copy impossible to restore. |
| [The attack on proposals](attack-proposals.md) | What an earlier answer had cost, and slow disks with kills and a 50b7ed17 peer. |
| [The attack on the search index and the summaries](attack-search-and-summaries.md) | 5,050 searches with an index and without, through kills, restores and a full disk; erasures, moves and an upgrade. |
| [The attack on domains](attack-domains.md) | Quota warnings in a rebuild, kept domains that share folders, patterns in commands, and the cost with 100,000 accounts. |
| [The attack on shelves](attack-shelves.md) | Repeated rebuilds, power cuts, restores and erasure of shelved accounts, and collection without suspects. |
| [The attack on the stream of bodies](attack-the-stream.md) | A long link's speed, incomplete restored backups, resets among convoys, and long listings on a narrow link. |
| [The attack on the shared sync](attack-the-shared-sync.md) | Power cuts, kills and lost bodies at the start that drops a torn log's end. |
| [The attack on volumes](attack-volumes.md) | Recoveries, restores, retiring, and mounts that are swapped while mail is unsent. |
| [A million seeds](a-million-seeds.md) | Fresh seeds of the simulator, what one costs, every mutation, and the model of proposals. |
| [Steady tests](steady-tests.md) | Why CI seemed to stall, the tests that changed for it, and verdicts on seven earlier changes. |
| [The attack on login rules](attack-logins.md) | Locks, switches and app passwords through partitions and new machines; clones of a replaced machine; three proofs of limits. |
| [A dense pair under long load](dense-pair.md) | 100,000 accounts and 15,000 sessions through kills, cuts and a rebuild, with memory and open files over time. |
| [An attack on the last changes to storage](attack-stored-changes.md) | Bound pages, the loader, unpacking in C and trusted packs all held. Three changes to backups were taken out. |
| [Each feature at two sizes](sizes.md) | Time and CPU through each interface, at a usual size and at ten times that, and the gaps that are left. |
| [The promises, at release 1.1.0](release-1.1.md) | Every run, promise by promise; upgrades and old backups; what is promised less; and the last changed tests. |
| [The bully and the scenarios, on the server of 1.1.0](bully-and-scenarios.md) | On a busy machine, 34 of 37 attacks and 45 of 46 scenarios passed. The misses are times. |
| [A record against the promises, after the first fixes of 1.2](record-after-the-first-fixes-of-1.2.md) | 69 rounds of faults, and nine promises that no check had judged. It found RE1 to RE6. |
| [The merge and the rebuild of 1.2](merge-and-rebuild-1.2.md) | Stale deliveries, snapshots and clones. It found MR1 to MR6. |
| [Backups and holds in 1.2](backups-and-holds-1.2.md) | Holds in a fleet, `undelete` and restores. It found BH1 to BH8. |
| [The log's order, and clients, in 1.2](order-and-clients-1.2.md) | A test of those fixes. It found LO1 to LO9, five of which they had caused. |
| [Retries and logins in 1.2](retries-and-logins-1.2.md) | A test of those fixes. It found SB1 to SB7. |
| [The changed tests of 1.2](changed-tests-1.2.md) | A second reading. Two changes had loosened a check, and one test no longer saw a loss. |
| [Deleted mail and jumps in 1.2](deleted-mail-and-jumps-1.2.md) | A test of those fixes. It found TB1 to TB7, six of which they had caused. |
| [Restores and imports in 1.2](restores-and-imports-1.2.md) | A test of those fixes. It found FB1 to FB6, all of which they had caused. |
| [Repairs and names in 1.2](repairs-and-names-1.2.md) | A short test of those fixes. It found LF1 and LF2. |
| [Loosened checks](loosened-checks.md) | Which of 21 excuses and blind spots remain, and how often the simulator uses each waiver. Two were narrowed. |
| [The tests that changed late in 1.2](changed-tests-1.2-second.md) | A second reading. Two changes had loosened a check. |
| [A record against the promises of 1.2](record-1.2.md) | Pairs and a fleet under faults. No live mail was lost. It found RJ1 to RJ5. |
| [Logins and connectors in 1.2](connectors-1.2.md) | With real Postfix, nginx and Roundcube. It found CN1 to CN16. |
| [A fleet with roles, TLS and three members](etcd-members-1.2.md) | It found ET1 to ET11. |
| [Aliases and tokens in 1.2](aliases-and-tokens-1.2.md) | A test of those fixes. It found DA1 to DA9, five of which they had caused. |
| [Repeats and scripts in 1.2](repeats-and-scripts-1.2.md) | A test of those fixes. It found DC1 to DC6, four of which they had caused. |
| [Volumes and purges in 1.2](volumes-and-purges-1.2.md) | A test of those fixes. It found DS1 to DS9, six of which they had caused. |
| [Restores and upgrades of a fleet in 1.2](fleet-fixes-1.2.md) | A test of those fixes. It found DF1 to DF7, five of which they had caused. |
| [What the fixes of 1.2 cost](cost-of-1.2.md) | Deliveries are no slower. Status says "safe" much later after a rebuild or a crash. |
| [Hand-overs, sliced moves and scripts in 1.2](leads-and-slices-1.2.md) | A short test of those fixes. It found DW1 to DW3. |
| [Untraced sightings, tried again for 1.2](untraced-sightings-1.2.md) | Four small wrong answers showed, and three are fixed. Four of five waits repeated, on a busy machine. |
| [Catch-ups, logins, holds and upgrades under load](load-1.2.md) | New clients of test/check, which fail on 1.1.0. They found CK1 to CK3. |
| [The core and the clients in 1.2](core-and-clients-1.2.md) | It found KC1 to KC7, four of which fixes had caused. |
| [Status and the runbook in 1.2](status-and-runbook-1.2.md) | Followed to the letter. It found RB1 to RB11, two of which lost mail. |
| [A second record against the promises of 1.2](second-record-1.2.md) | With logins and a fleet. No mail was lost. It found RZ1 to RZ3. |
| [Conditional STOREs and repeats in 1.2](conditional-stores-1.2.md) | A test of those fixes. It found EA1 and EA2, and one fix was undone. |
| [Gaps and imports in 1.2](gaps-and-imports-1.2.md) | A test of those fixes. It found EB1 to EB5, two of which they had caused. |
| [Ids and `+` addresses in 1.2](ids-and-details-1.2.md) | A test of those fixes. It found EC1 to EC7, six of which they had caused. |
| [Folders and quotas in 1.2](folders-and-quotas-1.2.md) | A test of those fixes. It found ED1 and ED2, and one fix was undone. |
| [Leads on accounts and imports](leads-on-accounts.md) | Older leads, run on real processes. They gave RK1 and RK2. |
| [The last fixes of 1.2](the-last-fixes-of-1.2.md) | A short test of those. It found EE1 to EE4. |
| [The seeds that failed before 1.2](the-last-seeds-of-1.2.md) | Each one's cause, and the mutations. |
| [The last changes of 1.2](the-last-changes-of-1.2.md) | A reading. It found no bug, and one test that was too loose, which is mended. |
| [The operator's tools in 1.2](operators-tools-1.2.md) | Upgrades, restores, undelete and holds. It found OY1 to OY10. |
| [The core and scripts in 1.2](core-and-scripts-1.2.md) | It found CY1 to CY11. |
| [A third record for 1.2](third-record-1.2.md) | Every promise, with long rival sessions. It found RY1 and RY2. |
| [The promises, at release 1.2.0](release-1.2.md) | The last check, promise by promise. It found LK1. |
| [The fixes after 1.2.0](fixes-after-1.2.md) | A reading of them, and of the checks that they changed. It found RX1 to RX3. |
| [Small jumps](attack-small-jumps.md) | Limits, the registrar, upgrades and imports. It found RG1. |
| [An attack on the stand-in](attack-stand-in.md) | What held on real processes, and the judge's excuses. It found RS1 to RS8. |
| [Accounts, status and changed tests](accounts-and-changed-tests-after-1.2.md) | A test beside 1.2.0, and a second reading of checks. It found RA1 to RA3. |
| [The promises, with a stand-in](promises-with-a-stand-in.md) | 110 lost disks and machines under load, small gaps and alarms. No live mail was lost. It found PC3 to PC5. |
| [Fresh seeds after 1.2](seeds-after-1.2.md) | 19 of 126,843 failed. Two doubled a message, and are mended (SD3). One revives deleted mail (SD4). Nine are the simulator's, and seven are not traced to the end. |
| [The last fixes after 1.2](last-fixes-after-1.2.md) | A short test of those, and a reading of six changed checks. It found LR1 and LR2. |
| [The catch-up, after the stand-in](speed-after-the-stand-in.md) | Four shapes against 43dbbf6a, at a round trip of 20 ms. None has changed. |
| [Wiping, seeds, retirement and the record](wiping-seeds-and-the-record.md) | A reading, and the runbook in the wrong order. It found MW1 to MW8. |
| [The ring, read](the-ring-read.md) | Power cuts on three file systems, kills, full and frozen disks, and its changed tests. It found RN1 to RN6. |
| [The catch-up, read](the-catch-up-read.md) | Power cuts, hand-overs beside 1.2.0, and joins that resume. It found TA1 to TA3. |
| [The election and the waits, read](the-election-and-the-waits-read.md) | A queue still passed for a silence, and a judge lacked the new exception. No more is renumbered than with 1.2.0, in all. |
| [The promises, before 1.3.0](record-1.3.md) | The ring, the waits, seeds and retirement under faults, and how much is renumbered beside 1.2.0. It found no bug in the server. |
| [The catch-up, the ring and the waits, on 32 cores](speed-after-the-ring.md) | Which targets are met, missed or not run. |
| [Slips and flag pages, on 32 cores](speed-after-slips.md) | Which targets are met or missed, and what slips gain and cost by themselves. |
| [The hosts' keys, on paper](attack-hosts-keys.md) | Seven ways to lose mail or stop a healing, and what a thief gets. |
| [Slow disks and the ring's parity, read](slow-disks-and-parity-read.md) | The stories on disks that seek, and nine changed checks. It found SL1. |
| [Volumes that die, and cold ones, read](volumes-read.md) | Stand-ins, wiping, moves that fail, and a refill from 1.2.0. It found VT1 to VT4. |
| [Hosts and healing, read](hosts-and-healing.md) | An adopted side's wipe could take a host's volume, and a change of stand-in could strand mail. |
| [Slips, read](slips-read.md) | Backups and the off-site copy lacked mail that was only a slip. A third UID breaks no promise, and a real 1.2.0 with proposals upgrades. |
| [The router's proxy, read](the-front-door-read.md) | Odd input, addresses, old servers and the cache. Passwords could reach an impostor, and any router shared another's ports. |
| [Pages and ranges, read](pages-and-ranges-read.md) | Real servers beside 1.2.0, a stand-in, and other suites with every STORE a range. It found FP1. |
| [Late changes, read](late-changes-read.md) | Sealed segments, copies that are compared by their ends, and the checks and promises that changed. It found HL4. |
| [A submission that did not land](a-submission-that-did-not-land.md) | What its note names, with ranks, and the causes of the tests that failed by chance. |
| [The record of a healing fleet](record-of-a-healing-fleet.md) | 1.3.0 behind its routers, promise by promise. It found FR1 to FR9. |
| [Shared folders and Sieve under faults](shared-folders-and-sieve-under-faults.md) | 1.3.0, by exact steps. It found SH1 to SH10. |
| [Seeds, backups and upgrades](seeds-backups-and-upgrades.md) | 1.3.0, with S3 and encryption. It found BU1 to BU7. |
| [The merge's new rules, tried](new-merge-rules-tried.md) | By somebody who didn't write them, with the judges that changed. It found MV1 to MV8. |
| [The guard, tried](the-guard-tried.md) | Likewise: can it be passed, or made to stick? It found GV1 to GV6. |
| [Commands and connectors, tried](commands-and-connectors-tried.md) | Putting mail back, locks, tags, Postfix, POP3 and Sieve. It found PV1 to PV8. |
| [Ill hosts, tried](ill-hosts-tried.md) | Stops, drains, settings, and a fleet's upgrade from 1.3.0. It found HV1 to HV4. |
| [The merge's later fixes, tried](later-merge-fixes-tried.md) | Renames, grants, rescues and `--undo`. It found MX1 to MX4. |
| [Later fixes to the guard and storage, tried](later-guard-and-storage-fixes-tried.md) | Cut streams, the reserve and paged copies. It found GX1 to GX3. |
| [The checks that the late fixes changed](last-changed-checks-read.md) | Whether each is as strict as before. |
| [The quicker catch-up, tried](quicker-catch-up-tried.md) | Records that cross before their bodies, and the line for joins. It found DB1 to DB4. |
| [The same, tried again](quicker-catch-up-tried-again.md) | Those fixes, beside streams, seeds, backups and moves. It found DC1 to DC4. |
| [Seeds after 1.3](seeds-after-1.3.md) | Each failing seed, traced, and the excuses that the judges have lost. It found SD6 to SD10. |
| [The guards and the operator's tools, tried](guards-and-tools-tried.md) | Putting mail back, the reserve, imports and stops. It found OG1 to OG14. |
| [The merge and the catch-up, tried](merge-and-catch-up-tried.md) | Renames beside lost disks, and very large accounts. It found CR1 to CR8. |
| [A record of dense catch-ups](record-of-dense-catch-ups.md) | 1.28 million commands, against every promise. It found RD1 to RD7. |
| [The fixes to accounts and routers, tried](account-and-router-fixes-tried.md) | Locks, forwards, guesses and public folders. It found AV1 to AV9. |
| [The fixes to storage and the merge, tried](storage-and-merge-fixes-tried.md) | Volumes, late streams, undone restores and a slow peer. It found the CV bugs. |
| [The fixes to stand-ins and hosts, tried](stand-in-and-host-fixes-tried.md) | Rollbacks, last copies, upgrades, and the changed judges. It found BV1 to BV5. |
| [The later fixes to waits and forwards, tried](later-fixes-to-waits-and-forwards-tried.md) | Who waits for whom, and rings of forwards. It found the EV bugs. |
| [The known faults, tried](known-faults-tried.md) | 72 cases that fixes and limits had left. 27 of them showed. |
| [The known faults](known-faults.md) | A verdict on each suspected loss, leak or wrong answer of 1.3.0. |
