# Accounts in a database

**The problem.** Five of six common Dovecot stacks keep their users in SQL. But a pair exists so that no one machine stops the mail, and a database is one more
machine. It can also be wrong: a restore, a stale replica or an edited query loses names that have mail.

## Ask, or copy
| option | why, or why not |
| --- | --- |
| Ask for each name, and cache the answers | Dovecot's way, and its queries would carry over. But an account that a side has not been asked about is unknown to it in an outage, and that is the side which clients fail over to. Nothing ends the sessions of a disabled user. |
| A copy of its own, beside the account file | It would need removal, erasure, keys and the peer's names a second time. |
| **List everything into the account file, or the directory** | Those already survive a restart, lie outside the data folder, and defer a name that is in doubt. Every command works on them. The price is a listing every few seconds. |

A copy is always a little old, and PostfixAdmin sends its welcome message at once. So the database is still asked before a 550, and on a lone pair before a refused password.
The query for one name is the operator's listing, wrapped, so the two can't disagree. Its answer is never stored: it only hurries the next listing, and so there is one writer.

In a fleet the servers can't be that writer, as their roles in etcd keep them from other pairs' hashes. Hence `account follow`.

## Whose mail is it
`Reconcile` changes what an account is like, and never its key. A lost name, another id, or a removed name that is back is put on hold for a command. Following a rename by itself
was tempting, since the id says so. But a query with the wrong column as `id` would then hand mailboxes around.

With ids, a lone pair's first key is the name and the id's hash. The name alone fails when a side has missed the first owner: it gives the second the same key, and so the old mail.
The hash alone would be right in every case, but would make every log line unreadable. What is left is in [the guide](../docs/databases.md#deleting-renaming-and-reusing): a side that meets
an account only after its rename, while apart, gives it a second mailbox. Nothing is lost or shown to a stranger.

## What it costs
One side of a lone pair, with PostgreSQL, ids and the default `refresh`, on a busy machine (load average 30 to 50). One run each, of 30 s, with five deliveries and five unknown names a second.

| accounts | first copy, both sides | CPU in 30 s | memory | a delivery: median, worst | a 550: median | a new account takes mail after |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 0.4 s | 1.6 s | 79 MB | 3.4 ms, 35 ms | 2.6 ms | 0.09 s |
| 50,000 | 2.5 s | 2.3 s | 152 MB | 3.4 ms, 10 ms | 2.6 ms | 0.8 s |
| 400,000 | 13 s | 7.0 s | 705 MB | 4.0 ms, 101 ms | 2.8 ms | 14 s |
| 400,000, reading the whole file in each round | | 16 s | 1,343 MB | 5.3 ms, 299 ms | 2.9 ms | 26 s |

The last row was measured sooner after the first copy, so it overstates the difference. A fleet's follower has not been measured; it reads the whole directory in each round.

## Wrong guesses
- That resting four times as long as a round took was a fair bound. One round that had waited on a paused database then kept a side from noticing its death, and the test took 30 s.
  The rest now goes by the shorter of the last two rounds.
- That a refused login need be tried again only if the database differs from the copy. The copy can catch up while the old hash is being checked; on two cores a new password was refused.
- (Found by reading.) That a failed question shows the database to be away. A client chooses the name that is asked about, and with `login_by_bind` "away" lets a remembered password in. Only a question of our own decides.

## Schemes and tokens
Each scheme is tested against `doveadm pw`. We had no library for DES-CRYPT, whose salt changes the cipher itself, so that is written from FIPS 46-3.
The OIDC library's key set never forgets a withdrawn key until it meets a new one, and fetches for every forged token. So we keep the keys, and leave it the checks.
