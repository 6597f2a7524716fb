# Fixes that are not in the server

None of these patches has passed `.ci/run`, or met an independent test. Their pages say "Fixed" too early. The `.py.txt` files show PC1, PC2, UG1 and UG2.

| patch | for | what is known |
| --- | --- | --- |
| informed-deliveries | RC1, RC2, RC3, RC5, CO9, LM1 | Its tests fail without it. Two tests in `merge/stay_test.go` fail with it: they use `Discard` for a user's deletion. The bugs' scripts were not run. |
| protocol-14 | linking only with 1.1.0 | The next two rest on it, in this order. It breaks `TestAnUpgradeFromDiskFormat5`, which links with 1.0.0. |
| accounts | AC1 to AC7, AC9, AC11, AC12, AC14, AC15, F14, FL8, KN1, G42 | Not tried with the race detector, a fleet's tests, a 1.1.0 peer or 100,000 accounts. RCPT waits a lease after the peer crashes. An etcd that is silent for 1 s counts as away. F14 remains while the database is away. |
| holds | FL2, FL3, FL4, FL7, L5, OP2, OP5, UP1, UP8 | The first seven's scripts held once. No test was seen to fail without its fix. It adds two flags. By reading, `restore account` still has OP5's flaw. |
| machines | RC7, D73, OP10, OP11, L70, J39, K88, AT2, K82, K83; in part DR2 and AT1 | It rests on protocol-14. **A plain restore of a machine after an outage leaves mail in quarantine**, which it must not. The script of DR2 still shows the bug, though status warns. A new act of the simulator waives `judge.Mail`, and needs a second reader. Not tried with the race detector or test/faults. |
| lines-as-they-were | RP8, RP9, RP10, LM8, LM9 | **It failed, and loses mail.** See below. |

## Lines as they were
The idea was that a line of the log travels with its message as that line left it, deleted mail too, in place of `keepOrder`. About 20 tests fail.
A rescue is lost, a double is dropped for a copy whose body is lost, and the two ways to rebuild leave different bins.

Next, try that only for live messages and notes, and call `keepOrder` in `EndPost` and `putBack`. Three more cases were found by reading, and not reproduced:
- COPY m to c1, mark m `\Deleted`, COPY c1 to c2, expunge c1. The mark crosses with no copy ahead of it.
- `deleteAgain` can put a deletion behind a later grant.
- A handoff can overtake a revocation in the target account.
