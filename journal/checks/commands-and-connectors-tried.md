# A test of the fixes to the operator's commands, logins and connectors

It ran on real processes, with Postfix, HAProxy, mpop, Dovecot with Pigeonhole, OpenLDAP and etcd. It began at 43c93215, and all finds showed again at f5e3e917. Each find's control held.

## Finds
| id | rank | in 1.3.0 | what goes wrong |
| --- | --- | --- | --- |
| PV1 | 2 | no | `restore account --undo` ignores `--at`, and takes a folder of backups for any backup in it. It deletes another restore's mail, and leaves that of the one that was named. |
| PV2 | 3 | yes | After an account's move, `--undo` takes nothing, and exits with 0. |
| PV3 | 3 | no | The import writes `(?:.^)`, so Pigeonhole refuses the whole script after going back. |
| PV4 | 3 | yes | A mark in or after a `$1$`, `$5$` or `$6$` hash stops no app password. One after a PBKDF2 or SCRAM hash stops nothing. |
| PV5 | 3 | no | A sound hash that is too costly locks app passwords too. |
| PV6 | 3 | yes | Behind HAProxy, RETR, DELE and QUIT in separate writes still delete unread mail. KL5's page admits it, and the manual denies it. |
| PV7 | 3 | yes | While etcd is away, mail to the other form of an international domain gets 451. |
| PV8 | 3 | yes | An imported rule with `[A-z]` begins to discard, with no note. |

## What held
| tried | result |
| --- | --- |
| The scripts of K115, K171, K184, K190, K289, K290, K291, K309, KL5, KL9, KL11, KL12, OT2, FD1, FD2, FD4, FR1 and FR2 | 18 of 18, once each. |
| Restores and undos of two accounts of 600 messages, on either side, for 70 s, with 15 faults drawn from kills, stops, pauses and cuts, and a guest who kept reading | 110 restores and 110 undos, of which 47 exited with 1. Of 990 deliveries none was lost or doubled. No leak, no UID of the guest's with two messages; the sides were the same, and `verify` said so. Restored mail was left at the end, probably because the three undos that failed were not repeated. |
| An undo after a MOVE, a STORE, a COPY, a RENAME of INBOX, an undelete, an account's rename or a new disk; on the other side; twice; beside 1.3.0 | Each took just the restore's mail. |
| Six imports in a row, with new subfolders, swapped names, denials and revocations | No leak, but for the documented trust in a right that is given here to a folder that has a group at the source. That holds even for a user whom the source denies by name. |
| 24 purges while a client on either side moved, copied or renamed | The 18 that exited with 0 left nothing, in folders or in deleted mail. The 6 beside renames of folders exited with 1. |
| 60 searches, purges and moves in 300 folders, while 44 messages a second came and were filed | All exited with 0. |
| mpop through HAProxy with pipelining on, off and auto; 400 patient sessions with sizes around the buffers' edges | 468 messages fetched and deleted; no QUIT was refused. |
| 55 spoilt or costly hashes in nine schemes | 41 stopped both kinds of password. The rest are PV4. |
| 51 expressions on 21 subjects, in Pigeonhole and after an import | 47 agreed. The rest are PV8. |
| 12 addresses through Postfix, with etcd there and away | Nothing bounced. A new tag waited, and came afterwards. |
| 12 seeds from a survivor that kept taking and deleting mail, with `keep_deleted = 0` | No false lack. |
| An off-site copy after an LDAP entry is deleted | It stays sound, and restores with 0. |

## The changed tests
| commit | test | verdict |
| --- | --- | --- |
| 2afd395c | The last release is 1.3.0; upgrades from format 6 | Follows. 1.2.0's data is still upgraded at once, and by way of each release. |
| 48bd4c85 | `TestAProposalThatComesBack...`, `TestAnEarlierReleaseIsAskedForNoDownload`, the 1.2.0 half of `TestOnlyNewsCrossesTheLink` | Deleted with their code. |
| 48bd4c85 | `TestAnUpgradeAfterACrashAmongProposals` | Follows. The one-sided cases have moved to 1.3.0, in a new test. |
| 48bd4c85 | `TestAnUpgradeGivesAPairItsRecord`, the off-site upgrade | As strict: each is split, and keeps its 1.2.0 case. |
| 48bd4c85 | `TestServersOfTheLastReleaseWorkBehindARouter` | Follows the end of `--trust-old-servers`. It no longer has an old server with a certificate. |
| 48bd4c85 | `TestAServerThatProvesNothingGetsNoPassword` | As strict. |
| 10586d0a | `TestAnAccountMovesFromAndToAPairWithTheLastRelease` | One more step of set-up, and the same checks. |
| 01af05e5 | The tests of restores, quarantine and guests | New calls, and the same checks. |
| 0cf9c518 | Three exports get `--apart`; one demands exit 1 | Follows, and is stricter. |
| 0cf9c518 | `TestACommandTakesOnlyWhatMeetsItsConditionsAtThatMoment` | Follows: moved mail is taken, and not named. No test names the exit after ten rounds. |
| 39de98fb | `TestADirectoryThatHangsHoldsUpOneDetailAndNotEach` | Follows, with the same limit. Its last wait now passes over errors. |
| 39de98fb | `TestANewRowWithAPlus...` | Stricter. |
| 52cbcf16 | `TestAnswers` | Follows: NOTFOUND in place of TEMP for a transport. |
| 1f669d39 | `TestMailWaitsIfASidesNameIsGone` | It goes by the text and not the code, and still forbids a bounce. |
| c3b90d00 | `TestOnlyALoadBalancerCanSayWhoTheClientIs` | Follows, and checks more. |
| e4594eae | `TestASeedEndsThoughTheSurvivorHasLostAFile` | Stricter. |
| 75b5ab17 | The Makefile | By reading, no test leaves CI, and the long stories of healing join it. But `TIMED` has the bare pattern `TestHealing`, so every stage skips the simulator's `TestHealingMutations`, whose package is not in `TIMED_IN`. That was so in 1.3.0 too. |

## Words that claim too much
- K190's page and `FromPigeonhole`: "means the same in both" (PV3). sieve.md: it names each script that may differ (PV8).
- K291's page: "the form of a directory's lock doesn't matter" (PV4).
- pop3.md: "a QUIT that doesn't wait for the mail deletes nothing" (PV6).
- restore.md: "repeat the command" (PV1), and "within a year" (PV2).
- One missing line of eight makes `backup --check` and `restore server` say that the copy has "not the accounts". The restore does write the file.

## Leads
Seen once, and not scripted:
- A side keeps a denial after the address has become an account on another pair, though etcd was there at the time. With etcd away, mail for `u0+jones@` that was sent straight to u0's pair was filed for u0. The router sent it to the right pair.
- 1.3.0's `restore account`, against a new server, puts a shared folder's mail in `NAME (recovered)`, and its output doesn't say so.

Not tried:
- An undo on a side that is apart, and lacks the last restore's record, may take the restore before it.
- PV7 on a lone pair that is apart, or without its database.
- A provider of OAuth that hangs makes logins wait 5 s, which is over D16's 3 s.
- `verify` stays critical for deleted mail that is damaged on both sides, and no command ends that.
- The healer with a seed that has kept its last copies; a follower by a pair's name; POP3 behind nginx.
