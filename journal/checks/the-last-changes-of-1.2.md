# An independent check of the very last changes of 1.2

At 95cd3acf, mostly by reading. It found no new bug. No change had better be undone.

## What was run
- The scripts of EE1, EE2 and EE3, once each. All hold.
- `TestTheStoreTellsBothSidesWhoseAnAccountWas`, three times. It passed.
- The two changed mutations, and "noticing a run that outruns its first". Each is caught by its recorded seed.

## The server, by reading
| change | verdict |
| --- | --- |
| 6950d958, an alias's yes | Sound. It can only defer mail, and only for an address that the database has called an alias. |
| 178833af and f28017a3, the undoings | Exact. acl.go and bodies.go are as before the fixes. EC4 and CK1 are open again. |
| fe9e9837, a volume's gap | Sound. It only keeps a mark that was set. It changes no format. |
| 5b0614b4, objections | Sound. An honest pair objects only after a jump of `restoreJump`, so its objection always counts. |
| 5e1fa624, quota warnings | Sound. A rebuild's mail alone still warns nobody. |

## The changed tests
| change | as strict? |
| --- | --- |
| d89225c1, a hold | For safety, yes: a login that succeeds fails it at once. **For time, no:** it allows AUTHENTICATIONFAILED for 60 s, where the server needs about 10 ms. |
| b4f843f7, a stop | For G1, yes: the check of the stop is the same. The wait before it has grown from one minute in all to one for each command, 16 at most. It was read, not run. |
| af3af75b, a position that is told | Yes. No check has changed, and the server too calls `Tell` before a frame lingers. |
| 5e2a50e7, mutations | Yes. No judge has changed. The handoff's row now shows only that the pair needs the rule to converge. Two other rows still expect doubled mail. |

The comment in the test of a hold fits the code. `File.Find` goes by what it has for 10 ms after a look, and while another caller reads the file.
The old line has no password, so nobody gets in. The failure itself was not reproduced.
A refusal takes a second, so a stricter test would allow one refusal, and then demand UNAVAILABLE.
The throttle can't make it flaky. The test sets `login.max_failures = 100`, and fails once a second at most. The wider gates forgive faster than that.

## Leads, not tried
- An objection that is written before any restore is now never deleted. If it is in the snapshot, it counts after a later restore. To delete it unheeded would be safer.
- A gap that is acknowledged in a run which began with blank volumes leaves `KeepsBodies` set. If the very next start has a new data folder, it may report a gap with no cause.
- Why the handoff's mutation no longer doubles mail was not traced. The seven new mutations were not run.
