# RE: the record (083610a4)

## What was run
All of it ran on a lone pair, on two cores, with default timing.
- **A new load checker**, 4 runs: 69 rounds of faults, 44,000 logins and RCPTs, 15,000 attempts to deliver, 24,000 IMAP commands, 1,000 account commands, and moves of 1,400 messages between accounts.
  Faults: SIGKILL, SIGTERM, long and short pauses, cuts, resets, new and old disks, new machines, and two of those in a row. One run had a round trip of 60 ms, and one had 4,000 account changes crossing.
  Sixty clients log in without pause over IMAP, POP3, ManageSieve and SASL, while accounts are locked, denied, removed and renamed, and passwords, app passwords and members change.
  Owners rename, share and revoke folders. Mail comes by `+Folder` and by scripts, and is retried on either side. Guests read and move it.
  A fifth run had five kinds of lie put in its record, and each was caught: lost, doubled and misfiled mail, a wrong login and a wrong right.
- **test/check** with an operator, seed 91001: 16 rounds, 44,800 requests, nothing broken.
- **Direct checks** of the nine promises that no check had judged. Each ran once, and none was made to fail on purpose.

## Each promise
| id | verdict |
| --- | --- |
| B1 to B11, B13, D2, D3, D5 to D8, D10 to D13, D17 to D19, D21 to D23, D25, D32, D33, D35 to D41 | Held. Most were judged only by the one run of test/check; B11 and B13 without their benchmarks |
| D1 | Held under load. **RE4** moves mail into a removed account |
| D4, D26 | Held, but for a stated limit: with a script, a retry on the other side while apart is filed twice if its folder was renamed in between. One crash was enough, once. No redirects under load |
| D9, D14, D24 | **Broken by RE1**: a stale look, which renumbers mail, and `+Folder` filed by an old name. Otherwise held |
| D15, D16 | **Broken by RE6.** Two logins for a removed name took 3.1 s on the healthy side. Logins that needed a slow hash took up to 3.7 s on these two cores, and were left out after the first run |
| D20 | Held in 28 cases: seven kinds of change, on each side, before and after the session was told |
| D27 | **Broken by RE1 and RE4.** Otherwise rights held, and moves between accounts lost and doubled nothing |
| D28 | Held: 16,000 RCPTs with empty, cut, garbled and missing files on one side and both, through restarts. Databases were not judged |
| D29, D44, D46, D47 | **Broken by RE1 to RE5**, as each page says. Plain restarts, pauses of a linked side and new machines let no wrong login in. SASL and the policy service were asked directly, with no Postfix |
| D31, D57 | The other checks held through new and old disks, with kills and pauses as they began. But see RE3 |
| D45 | Held with the peer cut off, killed and paused |
| D49 | Held: no hash on the peer, and TLS sessions resume, also after a restart or a new disk. Locks and new passwords count. Not judged: `allow_nets`, the throttle, what is on disk |
| D50 | Held: SNI, renewal, the pattern, and a domain's quota through a rename, removal, rebuild and catch-up. Kept domains were not judged |
| D54 | Held: killed runs, rot in a shared file, deleting the checked and the older backups, and a restore |
| D59 | Held: 4,000 sessions had BYE in 3.8 s, and new mail was handed over. A second and a third signal do as stated |
| D65 | SIGHUP, the metrics and the alerts held. `up`, `init` and the .deb were not judged |
| B12, D30, D34, D42, D43, D48, D51 to D53, D55, D56, D58, D60 to D64 | Not judged |

## Leads
- RE1 for a lone side whose disk hangs, and in a fleet.
- RE2 with a long round of accounts, which should keep such a session open for the whole round.
- RE3 with no pause, on a link whose handshake takes over 2 s.
- RE6 behind other large answers on that stream, such as remembered logins. Each recipient also costs a round trip of its own until the round is over.
- The fix for RC1 has an old disk defer retries and filed mail while its peer is away. That is a recorded cost, but D15 says that an old disk takes deliveries. Read, not run.
- The policy service looks names up without the gate. On a new machine a reused name may be judged by its earlier owner's quota. Read, not run.
