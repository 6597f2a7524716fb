# Steady tests

Four of five runs of `.ci/run` on 32 cores failed, each on other tests. Two of those looked like a machine that had stalled for 5 to 7 s.

## The causes
- **`TestADirectoryThatIsRefusedErasesNoLiveAccount`:** stopping the embedded etcd took 7.00 s in 19 of 60 tries ([T50](../bugs/T50-a-directory-that-took-seven-seconds-to-stop.md)).
- **`TestAFleetIsRoutedWhileAccountsMove`:** most likely too many threads. Its servers were not waiting: each used 70% of a core. Its package starts up to 33 pairs at once, and each server took all 32 cores for its own.
  On three busy cores, with the disk in memory, the number of threads alone brought the failure back. That is few runs, and more crowded than CI.

| `GOMAXPROCS` | ack p50, ms | longest, ms | a server's memory, MiB | |
| --- | --- | --- | --- | --- |
| 32, the failure in CI | 3,002 | 5,546 | 253 | failed |
| 32 | 2,414 | 4,550 | 245 | failed |
| 8 | 569 | 1,093 | 212 | passed |
| 3 | 320; 536 | 1,443; 1,207 | 196; 202 | passed |

**Wrong guess: the disk.** We first put the tests on [an ext4 in memory](steady-tests-in-memory.patch), where a sync took 0.4 ms against 10 on the busy disk. 869 tests and subtests passed there, and none failed.
But a probe that synced every 50 ms on the real disk never waited 0.4 s in 16 busy minutes, and only 0.5 s beside 4 GB that were written and deleted. That file system has no journal. So the tests stay on a real disk.

## What `make test` does now
- Under the race detector every process has six threads. That also holds the benchmarks' tests to seven pairs at once. The stories without it, the seeds and `test/check` still have every core.
- The tests that judge waits (`TIMED`) run by themselves, unchanged.
- The packages on the real clock run first, with nothing beside them. The simulated ones run beside the stories, with `nice`, where there are 24 cores.
- Under the race detector each story has a process of its own (`test/stories/race.sh`). In one process, and so on one thread, the stories of damage took 1,711 s in CI, of the 2,400 allowed.
  Apart they take 90 s on six cores, and 303 s of CPU. All 557 stories take 7 minutes there.

## The tests that changed
| test | change | why it is as strict |
| --- | --- | --- |
| `TestADirectoryThatIsRefusedErasesNoLiveAccount` | `keep_removed` is the default during the set-up, and 1 ms after the restart. It was 8 s throughout. | The removal is overdue for the whole watch. It fails without L8's fix, and passed through five stalls. |
| `TestNoLinkFormsOnAPathThatDropsLargePackets` | After the repair, a side whose link ends at once searches again, as a server does ([S81](../bugs/S81-a-test-that-kept-a-dead-link.md)). | The same assertions, and the same 30 s. 150 crowded runs passed, and met nine such links. |
| `TestAnAccountThatIsSetAsideIsNamedUntilItJoins` | It runs on the fake clock. A stall failed it. | The same lease and assertions. |
| `TestAStaleReplicaDoesNotLetTheOldOwnerIntoTheNewMailbox` | After its second's sleep it waits for the new owner's login. | The bug refuses that login for good. It no longer asks for it within a second. |
| `TestAReplacedMachineHandsOverMailOfAnAccountThatHasMoved` | Its 20 s are counted in naps, so a stall takes only one. | The bug lasts for ever. The commands' own time is now extra. |
| `TestStrangersWhoDoNotReadShutNobodyOut` | Its 10 s are counted in naps. | The same limit on a machine that runs. |
| `TestThereAreNoMoreStrangersThanThereMayBeSessions` | The oldest must be closed within 45 s of its start, not 10 s after the last dial. | Without the rule it lasts for the 60 s of the login's timeout. |
| `cutPower` in `test/check` | All disks stop, then SIGKILL, then the limits are lifted. | Stricter. The history has SIGKILL first from the start. One minute of `power,dying-disk`, 8 rounds, broke nothing. |

## Provoked stalls
We stopped each test program and all its children for 10 s, after every 5 to 15 s of running: 19 packages, once each, without the race detector. Three ended before the first stall, and `test/fleet` was cut short after 35 of its 39 tests.
Four tests failed. One is in the table. **These three still fail if the whole machine stands still for 10 s:**
- `TestBackPressureIsNotSilenceAndSparesControl` and `TestSomeStuckConnectionsDoNotPassForAQueue`, whose subject is a timer on real sockets. They are in `TIMED`.
- `TestTheDatabaseHangsAndDiesUnderLoad`, which got one 451, and allows none.

By reading, so would the rest of `TIMED`, `TestManyShortListingsShareARoundTrip` (4.8 s), `TestADirectoryThatHangsHoldsUpOneDetailAndNotEach` (10 s) and `TestASideWhoseDiskHangsIsNotReady` (10 s).
So may any test that needs a pair to stay linked on a lease of 2 to 4 s. We left those limits alone.
No stall was tried on `cmd/twinbox`, `test/clients`, `test/faults`, `test/moves` or `test/offsite`.

## Short stalls
Later we stopped the race detector's test programs, and their children, for 0.3 to 1 s at a time, for a fifth to four fifths of their run, on six crowded cores.
That covered the server's packages on the real clock, `cmd/twinbox`, and `test/accounts`, `clients`, `fleet`, `moves` and `offsite`, but not `TIMED`. The short packages ran 13 times, and the others once.

| test | how it failed | change |
| --- | --- | --- |
| `TestALongStepHoldsUpNoOtherAccount` | In 2 runs of 15 a stall used up a client's wait. Once the long step itself was refused, and the test hung. | A lease of 8 s, not 0.5. The step still lasts until all the others are served. The wait for its start has a limit. |
| `TestOneSilentStreamEndsTheLink` | The link fell silent while it was being made. | A silence of 5 s, not 1, also in `TestSilenceInOneDirectionEndsTheLink`. The same 30 s, and the same reason. |
| Two in `test/accounts` | The link ended, and `account accept` or `rename` rightly refused. | A site with a database has a lease of 4 s, not 0.5. No assertion changed. |
| `TestTheStoreTellsOfALaterOwnerWhoHasHadNoMail` | By reading, the pair was stopped before the listing that writes the record. | It waits for that listing. |

**Left alone:** `TestEachSideSummarizesWhatTheOthersClientsList` gave up once in 13 runs, at four fifths. The likely cause is that a stall counts as work, for which the summaries rest eight times as long.
mpop once gave up with "operation aborted", most likely for the signal itself.

The scripts in `test/known` ran on the same crowded cores, without stalls, and none broke. The longest took 201 s, of which it sleeps for 189. A test's own process now has 15 minutes, not 5, so that all three tries fit.

## Verdicts on earlier changes
| commit | verdict |
| --- | --- |
| 5bd47218 | Sound. The test of a large commit is stricter, as an empty account no longer passes. The listing's keeps its counts. The backup's keeps its limit, and measures again only if the tables have changed, whatever it has read. |
| 206913f9 | Sound, and as strict but for what it decided: a leader and a first delivery no longer overlap their syncs, so those cases went. Going back by a proposal must now be noticed, which is stricter. P70's and P71's stories fail with the two rules taken out. Neither rule has a mutation of its own in the simulator. |
| db47fb1b | As strict, by reading. One mutation also takes out the echo, which would hide it. Two are caught by other judges, and must still be caught. We did not run `make mutations`. |
| e4ed02e6 | Sound, by reading. Only `Account.Set` adds a key to an account, a move to a shelf keeps the keys, and a scan that fails stops the store. No test changed. |
| f7adf6a5 | Sound, by reading. The accounts that it doesn't count were dropped by the same question before, and they stay in the page, so paging is whole. No test changed. |
| c7e44ec7 | Sound, by reading. The lists that it no longer walks have no changes or bequests, so a renewal passed over them anyway. A doubted outbox is still renewed at once. No test changed. |
| cb2e1722 | Sound, by reading: the same records and count, listed or not. No test changed. |

## A second opinion on the tests that changed
By somebody who didn't change them. Each still catches its bug, and none was tightened. All but the first verdict are by reading.

| test | verdict |
| --- | --- |
| `TestThereAreNoMoreStrangersThanThereMayBeSessions` | As strict on the rule, and looser on time. With the rule taken out it fails, after 45 s. |
| `TestAStaleReplicaDoesNotLetTheOldOwnerIntoTheNewMailbox` | Looser on time: a minute, where it was a second. The old owner's login and the count of messages are still judged at once. |
| `TestAReplacedMachineHandsOverMailOfAnAccountThatHasMoved` | Looser by the time of 100 runs of `status`. The same words are required. |
| `TestNoLinkFormsOnAPathThatDropsLargePackets` | Its subject is unchanged. It no longer minds a link that ends just after the repair. |
| `TestADirectoryThatIsRefusedErasesNoLiveAccount`, `TestAnAccountThatIsSetAsideIsNamedUntilItJoins`, `TestStrangersWhoDoNotReadShutNobodyOut` | As strict. |
| `cutPower` | Stricter: no sync ends after the cut, and a server that acknowledged a failed one would be caught. 70 s of `power,dying-disk`, 9 rounds, broke nothing. |

`cutPower` could raise a false alarm. A server ends when a write fails, and if it did so before the signal, the checker would say "the server ended by itself". We have not seen that, so we left it.
The remedy is to set `expected` before the disks stop; 9 rounds with that broke nothing either.
