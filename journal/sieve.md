# Sieve

All the common Dovecot stacks file spam with Sieve, so a switch loses that without it. No Go library was available, so the language is our own, from the RFCs.
The hard part is elsewhere: a script turns one delivery into several effects, and an MTA may retry it on the other side, under another script.

## Scripts are facts
A script, the choice of the active one, and what `duplicate` and `vacation` remember are all one kind of fact, a **note**: a text under a name, of which the later change wins.
So there was one thing to teach the log, the rebuild, the second copy of unconfirmed changes and the parcel. The account's head says whether a script is chosen, so other accounts' deliveries read nothing more.

| for the active script | |
| --- | --- |
| Each script has the time at which it was last activated, and the latest that exists is active. | Not taken. If each side deletes the other's choice, a script of long ago starts to filter mail. |
| A note that names it. | Taken. The worst case is that none is active. |

## A retry files nothing twice
The first step of a delivery finds that it is no retry, the scripts run outside the account's lock, and a second step files all that they want. Each copy is a delivery of its own, with an identity
hashed from the first. Copies are numbered by descending folder id, and of two creations the higher folder wins, so two different filings merge with no folder twice. Without that order, 60 seeds of 10,000 double a message.

Order in the log matters, as the peer may store half of a step. Posts come first, then the copy with the delivery's own identity, and memos last: a memo without its mail would have the peer discard the next copy as a duplicate.

## The queue
| option | |
| --- | --- |
| A spool folder on the side that took the delivery. | Not built. Mail that is only forwarded would be on one disk after its 250, and the spool would need its own syncs, recovery, backups and record of retries. |
| A message in no folder. | Taken. It has all of those already. It cost one field, one list across accounts, and a few places that assumed a folder. |

Only the side that took the delivery sends, which needs no election. If either may, 55 seeds of 10,000 send one twice. The price is that a dead side's queue waits for its return, its replacement or `declare-gone`.
A move between pairs waits until the queue is empty, since both pairs could send a post that travelled.

## Limits are counted
A time limit would let a pause of the process put mail in the wrong folder, so a run counts its effort. We then wrote fourteen hostile scripts, and had guessed two costs wrongly:

| script | at first | now |
| --- | --- | --- |
| Tests of a field with 20,000 encoded words | 67 s | 0.6 s |
| Compiling regular expressions with wide ranges, ignoring case | 5.9 s for 8 KB | refused; a thinner one within 0.2 s |
| The slowest of all now: `:matches` with a long pattern | | 1.1 s |

A slow script also held the MTA's connections, as its account's other deliveries waited for their turn: twenty at once were all a Postfix has. Now work beyond 10 ms of a run, by count, is a debt. While that is over
250 ms one delivery runs, and the rest are deferred at once. We weighed a time limit on the wait, which a pause would trip for honest accounts, and the share's own debt, which a busy folder with a quick script runs up.

## What it costs
`twinlab bench steady --rate 2000 --mailboxes 1000`, in CPU seconds for 1,000 deliveries, on a machine that was busy with other work. The script is `internal/frontend/sieve/filter/testdata/typical.sieve`, ten rules
that all have to be tried, given as `sieve.before`. A user's own costs two more reads.

| | median | range | runs |
| --- | --- | --- | --- |
| Before Sieve | 1.38 | 1.29-1.43 | 4 |
| No script | 1.36 | 1.33-1.41 | 4 |
| The script | 1.53 | 1.36-1.72 | 4 |
| No script, measured again | 1.45 | 1.39-1.65 | 7 |
| The script, measured again | 1.50 | 1.30-1.73 | 7 |

The first set says 12% and the second 3%, so the noise is as large as the effect. In a profile, running the script is 2.2% of a server's CPU, and filing what it wants 1.4%.
`BenchmarkTypicalScript` takes 11 µs. LMTP keeps the first 16 KiB of each message in memory, so a script that looks only at the header reads no disk.

To get under that noise, `BenchmarkCostOfAScript` in `test/sieve` has 200 accounts with that script as their own, and 200 without, take turns on one pair, and counts both servers' CPU time. Three runs of
25,600 deliveries to each kind, at a load of 40 to 60, gave **6.2%, 5.8% and 4.4%** more. Its first form always gave the filtered accounts the later turn, and said 9.6%, 10.3% and 9.3%. The server changed between
the two, so we can't say that the order was the whole difference. A profile agrees with the lower figures: running the script is 3.0%, and reading it 1.3%.

## ManageSieve in a fleet
| option | |
| --- | --- |
| A REFERRAL to the account's server. | Not taken. Every server would have to be open to clients, with a certificate for its own name. |
| nginx, as for IMAP and POP3. | It has no ManageSieve. |
| The router takes the login, repeats it, and copies bytes. | Taken. It is the server's own session up to the login, so strangers are bounded in the same way. The price is that passwords pass through the router. |

## What the checks found
- **Pigeonhole.** 135 tests on 4 messages, 82 scripts, and 4,000 random comparisons. No difference was our mistake; [docs/sieve.md](../docs/sieve.md#beside-pigeonhole) lists them. Random patterns with both wildcards
  had to be left out: Pigeonhole 0.5.19 says that `**?a?` doesn't match `*aaA`. A fuzzer holds ours to a regular expression instead.
- **The fuzzer** ran 3 million scripts with messages, and found nothing.
- **The simulator.** An empty disk ran `fileinto :create` for a folder that existed, and subscribed to it with a stamp as if a client had. That could undo the user's choice, or lose to it, by the clock.
  It now takes the least stamp that will do, like every change that no client asked for.
- **`twinlab chaos`**, each of 21 faults once: of 2,045 filtered deliveries none was twice in a folder. 9 were only on a disk that was lost, 1 was taken by an empty disk and stayed in INBOX, and 73 were forwarded again,
  each after a crash or a lost disk, or a retry on the other side during a fault. The load retries a quarter of all mail.
- sieve-connect is in the tests. So is Roundcube's editor, which found no fault in the server. As Debian sets it up, it writes folder names in IMAP's UTF-7, which no Sieve server reads.
