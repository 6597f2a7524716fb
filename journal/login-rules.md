# Login rules: switches, app passwords, a lock and last logins

## The problem
An administrator who tried 50b7ed17 against a Dovecot site found one password and one switch for each account. A column `enable_pop3` was refused, a second row for an app password put the account on hold,
`ann` couldn't log in without her domain, an SQL account couldn't be locked without writing the database, and the last login was only in two logs. [The manual](../docs/logins.md) says what there is now.

## Where the rules are kept
In the account's line, or its record in a fleet's directory. So imports, moves, restores and off-site copies carry them with no more code. An account has two sets, its own and its database's, and obeys both.
With one set, each listing would have to tell which part an operator had made.

## How they merge
| option | what goes wrong |
| --- | --- |
| Under the date of `account set`, as quotas are. This was the first plan. | A lock on side a is undone by a later `--quota` on side b, and a revoked password comes back likewise. A peer with 1.0.0 takes the date and not the fields, so it would never ask for them again. |
| Only in the history | `account import` and an edit by hand see only the line. |
| Dates in the line | The line gets hard to edit, and a command's old word would silently overrule a later edit. |
| **Values in the line; a date and a value for each part in the history** | Chosen. A line takes just the parts in which the two histories differ. |

These were reasoned through, and only the last was built. Two commands for the same part, on sides that are apart, go by the clocks. A command always follows those that its side has heard of, so a revocation beats its own password whatever the clocks say.
The first version lost a lock when an older copy of a database's account file was put back, as a listing rewrote only the lines that the database had changed. Each listing now recalls the history's.
A revoked name stays in the history, at about 40 bytes, until the account is erased.

1.0.0 can't be made to obey a switch. A lock could have been written as `nologin`, but that release never takes a line's fields from its peer, and its next listing would overwrite it.
So the commands refuse. A lone pair goes by the link's version. In a fleet each server writes a mark in the same transaction as its testimony, so a side that has gone back to 1.0.0 is noticed too.
Any such server refuses the command, since it could be given the account or one of its shared mailboxes, and drops unknown fields when it writes a record.

## App passwords
| option | slow hashes for a guess, with 50 | for a login |
| --- | --- | --- |
| Any hash, tried in turn, as with several passdbs | 51 | up to 51 |
| A tag in the password that picks its hash | 1 | 1 |
| **128 random bits under SHA-256** | 1 | 0 |

A slow hash protects a password that a person has chosen, and adds nothing to a random one. With no slow hash there is also no [proof](sharing-proofs.md), so a revocation has none to void.
A lock drops the proofs of the account's own password. Switches and the lock are checked before any password or proof is.
The price is that a site's bcrypt app passwords can't be carried. A tag would not have carried them either. An app password can't be limited to one service.

## Last logins
Putting them in the store would have made each login a replicated change, and in the directory a write to etcd. They are kept in memory instead, and the later time wins, which needs no order.
Noting one takes 144 ns (`BenchmarkNote`, one thread), which is 3 ms for a herd of 19,000.
`herd --sessions 3000`, with servers and clients on two cores of a busy machine, ran in turn with 03097b4c. The later build, which has other changes too, was the slower each time, by less than the spread:

| | `back_99_s` | `cpu_s` |
| --- | --- | --- |
| 03097b4c | 4.58, 4.04, 3.69, 4.08 | 5.26, 4.57, 4.17, 4.53 |
| later | 4.74, 4.33, 3.88, 4.42 | 5.42, 4.93, 4.39, 5.15 |

Two more runs of a later build, with none of 03097b4c beside them, took 4.98 and 4.60 s. 19,000 sessions were not run.

Profiles of side b then found no cost in CPU. These herds had `--scheme SHA256-CRYPT`, and tests shared the cores during the first four of each build:

| | `back_99_s` | `cpu_s` | `peak_rss_mib` | in `Login` | growing stacks |
| --- | --- | --- | --- | --- | --- |
| 03097b4c | 4.06, 4.14, 4.26, 6.41, 4.78, 4.19 | 4.56, 4.83, 5.04, 5.84, 4.46, 4.93 | 319 to 346 | 2.2% | 4.9% |
| later | 7.32, 5.29, 4.57, 5.76, 3.88, 3.46 | 5.13, 4.57, 4.43, 4.42, 4.46, 3.99 | 336 to 359 | 3.8% | 4.3% |
| with [smaller frames](login-rules-smaller-frames.patch) | 4.15, 3.16 | 4.69, 3.62 | 329, 343 | 2.4% | 4.3% |

Noting last logins is 0.08%. `Login` grew because a larger record is copied through twenty frames, which now take 15.8 KB and not 13.9, so the stack doubles there.
We took that for the cost, but smaller frames left the total as it was: the stack seems only to double later, in the store. They may save 5% of the peak memory, which two runs can't show, and were not kept.

A side asks its peer for news every 10 s, not while it is catching up, and rests ten times as long as each answer took. News is not echoed. After a start the whole table crosses, at about 50 bytes an account.
The file is written whole, once a minute if anything has changed: about 5 MB for 100,000 accounts. Nothing is ever dropped from it, not even an erased account's key and times, as a side can't always tell an account that has gone from one that it has yet to hear of.
A move passes the times on before the copy and after the handover, and goes on without them if that fails.
