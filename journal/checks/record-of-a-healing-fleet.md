# The record of a fleet of hosts, and the router with TLS, OAuth and a database

At aa152845, on unchanged programs as separate processes.

## Finds
| rank | id | what goes wrong |
| --- | --- | --- |
| 1 | FR1 | with a database, the router has Postfix refuse a list's mail for good, if its members are rows of their own |
| 2 | FR8 | the healer gives up a stand-in at which a former machine still lodges; mail is lost, and status says OK |
| 2 | FR3 | once the survivor has moved, a former machine's stream is doubted: its flags and deletions are lost, or status stays critical |
| 2 | FR2 | a withdrawn OAuth key opens mail on a side that has had no token login since |
| 3 | FR6 | `rotate-keys` and `fleet restart` outrun the routers, which refuse all of a pair's logins for a second |
| 3 | FR7 | an old disk from within an outage makes UIDs jump by 17 million, though status had promised 65,536 |
| 3 | FR9 | a router keeps a polling client on a side that has been replaced |
| 3 | FR5 | a router that replaces another fails the logins of accounts that moved in the last minute |
| 3 | FR4 | a router's SASL port tells who exists |

The record found FR6, FR7 and FR3's second form. The others came from reading, or from older leads (FR4, FR9).

## The record
Ten runs, about 190 rounds of faults, 1.9 million IMAP commands and 108,000 LMTP attempts. Each run began with six hosts in two sites, two pairs, etcd with roles, a healer with a grace of 8 s, and two routers with TLS. Eight runs laid a second fault over the first. Three had links of 24 Mbit/s and 600 more accounts, so that faults fell in seeds and rebuilds.

- **Clients:** twelve users with two writers each, through the routers by TLS and STARTTLS. Four of those writers went straight to either side. Mail went where the router's `transport` table said, with failover, retries and deliberate repeats.
- **Requests:** deliveries with `+Folder`; APPEND; STORE, also conditional; COPY; MOVE, also to a shared folder; EXPUNGE; CREATE, RENAME, DELETE and SUBSCRIBE; PUTSCRIPT; QRESYNC; POP3's UIDL. The last two runs added Sieve's filing, rival STOREs on ranges, POP3's deletions, IDLE and new passwords.
- **Faults:** kills, pauses, crashes and stops, of sides and stand-ins; cuts from the peer, from the peer and etcd, and from everything; destroyed hosts, with and without `host lost`; empty, old and full disks. Lost disks and hosts also came while the peer was cut off, down or frozen. Beside them ran a paused etcd or agent, a killed healer, replaced routers, `side move`, `host drain`, `account move` and `rotate-keys`.
- **The checker** kept a model of each message, and read both sides in full after every round. It reported the deletions, flags and the copy that one trial made behind its back.

| promises | verdict |
| --- | --- |
| B1, B3, B4, D1, D2, D4, D5, D13 | Held in the record: 104,000 deliveries that got 250, repeats included, 31,000 APPENDs, 48,000 COPYs and 124,000 MOVEs. **B1 is broken by FR8.** Both sides were read with the link up. |
| B7, B8, D11, D12, D21 | Held in 105,000 EXPUNGEs, 4,400 deletions by POP3 and 436,000 STOREs. No `NO` hid a change. **B7 and B8 are broken by FR3.** Rival moves, and moves that are taken back, were not sent, so the EL and RQ bugs were out of reach. |
| B5, D6, D8 | Held in 395,000 listings. No UIDVALIDITY changed. |
| B6, D7, D14 | Held within [apart]. Every stale or backward answer came in a round with a cut, or in which one side came back while the other was away. **FR9** is outside the record. |
| B2, D17, B10, D18 | Held at every round's end, with modseqs, dates, SAVEDATEs, folders, subscriptions and quota. The time to converge was judged only by status. |
| B11, D9 | With one fault, mail got new UIDs only after a cut, a replacement, or `side move` (FH16). Three UIDs for one message were common when both sides served; the few that were traced fit the limits. They were not counted by side. |
| D10, D19's IDLE, D20, D22, D23 | Held, in 52,000 QRESYNC syncs, 351 IDLE sessions, 25,000 POP3 sessions and some 10,000 changes of folders. |
| B9, D3, D15, D16 | No 5xx, and no right password was called wrong. In the rounds that were read, refusals and waits came with no healthy side, a full disk, a retired side or a moving account. **Broken by FR6.** Waits of 3 to 4 s at a dead side are D98's. The machine was busy, so short waits were not judged. |
| D26, D27 | Held for 3,500 versions of scripts, for filing, and for moves to a shared folder. No redirects, and no revocations. |
| D29, D46 | 390 old passwords were tried just after `account passwd`. One got in, when the command had said that a side had not heard. |
| D34 | Held in 25 rounds of moves. **FR1** is outside the record. |
| D51 | Held: `undelete` at the end of eight runs brought each of 56,000 messages back once, after all their healings and moves. |
| D31, D57, D66 to D69, D71, D86 to D88, D90, D93, D106 | Held in the record, but for FH16. **Broken by FR3 and FR8.** A stream from before `rotate-keys` left a lasting warning twice (FH6, HL7). |
| D75 | Gaps fitted 65,536 for each loss, but for **FR7**. |
| D92, D94, D97, D98 | No change was lost. Routers ended a dead side's sessions in 3 to 4 s. **Broken by FR4, FR5, FR6 and FR9.** |
| B12, B13, D24, D25, D30, D32, D33, D35, D36, D39 to D43, D45, D47 to D50, D52 to D56, D58 to D65, D70, D72 to D74, D76 to D85, D89, D91, D95, D96, D99 to D105, D107, D108 | Not checked. Disks were in memory, so there were no power cuts. |

## The router with TLS, OAuth and PostgreSQL (D28, D37, D38, D44, D97)
These held:
- A client on another address can't log in without TLS: nine ways were tried, over three protocols. `XPAIRTLS` is refused. Commands that are sent behind STARTTLS are dropped, in all three.
- An alias that becomes an account, changes its account, or takes a removed or renamed name led to the right mailbox, also after moves.
- After `accept`, `remove` and `rename`, an old token opened neither the account nor a shared mailbox on another pair, with or without a name in the login.
- A new password and a new alias counted during a move that waited, and after it.
- With the database away, known names were routed, and unknown ones deferred.

## Leads
- An alias whose target is `ann+box@` gets 550, from routers and servers (seen; no script). databases.md doesn't list that among what is passed over.
- While the database is away, the router's `transport` table is TEMP for every alias that only Postfix knows (seen at the socketmap; see FR1). By reading, so it is while etcd is away.
- A member whose own account is on hold gets `AUTHENTICATIONFAILED` for a shared mailbox, and not "try again" (seen).
- `host drain` exited with 1, and called a healthy host silent, just after etcd had been paused for 14 s (seen once).
- By reading: a side fetches the provider's keys only at its first token login, and a router tries no second side after `UNAVAILABLE`. So with the provider away, a restarted or new side shuts out its token users, though its peer has the keys.
- By reading: with `--default-domain`, a token for an account with no `@` goes to the wrong pair.
- A side in mid-rebuild whose peer stopped held SELECTs and APPENDs until the peer returned, 5 s later, and routers kept sending clients there. A longer stop was not tried.
- Not run: LDAP behind a router, OAuth under the load, wrong clocks, and a former machine that takes mail for an account that has since moved.
