# RZ: the record (bb528ba6)

## What was run
All of it ran on four crowded cores, with default timing.
- **test/check**, 18 runs: an operator, every disk fault, volumes, drills, bad networks, and upgrades from 1.1.0.
- **The mail checker** of record-1.2, extended: 14 runs, 6 of them in a fleet. New load: redirects, messages of megabytes, an account of 9,000 messages with bulk commands, racing conditional STOREs, and QRESYNC caches.
  New faults: rollbacks of whole machines, `declare-gone`, and resets of a narrow link.
- **A new checker of logins**, 12 runs: lone, with PostgreSQL, and in a fleet with moves. Clients use IMAP, POP3, ManageSieve, SASL, and a real Postfix behind HAProxy or the router.
  Locks, switches, passwords, app passwords and removals change through kills, pauses, cuts, new machines, spoilt files, and a dead or wrong database or etcd.
- **Direct stories** for B12, D20, D43 to D45, D49, D50, D54, D59 and D63 to D65. None was made to fail on purpose. Lies put in the two checkers' records were caught.
- **One large account** (12,000 messages, 1,100 folders) through catch-ups, rebuilds, restores and moves.
- `packaging/try-deb.sh` passed once.

The checkers are beside this page, as `second-record-1.2-*.py.txt`. All but the .deb was run twice more as a whole, in ten minutes.

## Each promise
| id | verdict |
| --- | --- |
| D34 | **Broken by RZ2.** Otherwise held. Delays were not judged |
| D26 | **Broken by RZ3.** Otherwise held |
| D45 | **Broken by RZ1**, whose refusals the checker also counts under D44, D46 and D47. Otherwise all four held |
| D20, D28, D50, D54, D59, D65 | Held |
| D49 | Held. The throttle, and what is on disk, were not judged |
| D9, B11 | Held. Three messages had three UIDs across the two sides (known 1.10) |
| D16 | Held in two quieter runs. Four waits on overloaded cores were not traced; the three that were read took 3.1 to 3.3 s |
| B12, B13, D39, D53, D56, D60 to D64 | Held in the part that was judged. The rerun names that part |
| All others | Held |

## Alarms that were no bug
The mail checker now excuses these. The last three were mended after the second full run, and then tried only in two short ones.
- A backup or old disk keeps mail as deleted that had moved to another account. undelete.md says so.
- A deletion that lost to a move can be undeleted once the message has moved to another account. It comes back once.
- A message that was deleted on both sides while apart has each side's own folder and flags in `undelete --alone`.
- A new disk that loses its peer in the rebuild files mail with no script. sieve.md says so.
- A deleted folder that `undelete` makes again has a new UIDVALIDITY.

## Leads
- A new disk that loses its peer also sends no redirect for that mail. D26's limit covers it, but deferring the mail would be safer.
- RZ3 on an old disk, and after damaged metadata.
- `account add` in a fleet shares RZ1's code.
- A new machine with an empty account file gets only some accounts from its peer. Status warns, and the runbook says to copy the file.
- Some senders got no answer from Postfix, in place of 454, during faults. They were not traced, and may be CN12.
- Not tried: wrong clocks, buckets, LDAP, renames under the login load, and full disks in a fleet.
