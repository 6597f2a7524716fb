# The second attack

**The problem.** [Fair shares](../fair-shares.md) and [the admin port's trust](../admin-trust.md) had been attacked only by their authors. Somebody who wrote
neither repeated the first attack, and then tried its relatives and the newer protocols. Unless it says otherwise, each figure is one run of 10 s against real
processes, on four cores a side of a machine that was busy with other work (a load of 17 to 72 on 32 cores). Small differences mean nothing.

## The first attack, again
`twinlab bench bully --attacks keywords,copies,search,list,append,guess`. A cell is the others' p99 in ms for IMAP / logins / deliveries; calm, those were 3-8 / 31-42 / 5-14.
Nobody was refused or renumbered, no link broke, and under 0.2 cores were at work a second after the attacker left. **Bold** misses the target.

| attack | the others | MiB | the attacker | with `GODEBUG=madvdontneed=0` (calm logins 41-67) |
| --- | --- | --- | --- | --- |
| `keywords` | 12 / **140** / 18 | 633 | NO [LIMIT] | 15 / 66 / 23 |
| `copies` | 5 / **129** / 8 | 192 | NO [OVERQUOTA] | 6 / 38 / 9 |
| `search` | 16 / **152** / 30 | 509 | waits | 19 / **145** / 27 |
| `list` | 17 / **130** / 26 | 262 | waits | 19 / 73 / 32 |
| `append` | 7 / 37 / 18 | 186 | NO [OVERQUOTA] | 12 / 43 / 19 |
| `guess` | 38 / **135** / 49 | 289 | 14 verdicts; the owner got in after 28 ms | 78 / 103 / **103** |

**Why a first login takes 100 ms more** is now known. Argon2 reads each page of its 19 MiB before it writes it. If Go has given that memory back to the kernel, that
is two faults a page, and the second is slow once another core runs the same process. Touching 19 MiB so took 14 ms beside idle cores and 83 ms beside a busy one;
only writing it took 9. Preemption and the kind of collector made no difference. The systemd unit now has Go keep such pages. The cure is an Argon2 that writes first.

Between machines, these held:
- 16 paths of the admin port, some with `..`, asked in plain from afar, with no token, from an unlisted address, as a monitor, as an operator, from loopback and with a rebound `Host`.
- An impostor on the peer's admin port got a handshake and an alert, and nothing else.
- A rotation broke no link, and afterwards the old token and the old key were refused. The sides linked in 1.4 s while each peer port took 16,000 connections a second.
- Under umask 0, no file of the data, a backup or an export was open to others. A short key was refused; a readable one, and root, were warned of.
- An encrypted backup held no name or text of the mail, and a plain one after it was refused. Export, backup and inspect were in the audit log.

## What was found
| who | what | before | now |
| --- | --- | --- | --- |
| Another pair | Its answer was passed on with its headers, so it could serve a page from the console's address, where the operator's token is. | HTML, redirects and cookies crossed | only data, and 1 MiB of a status |
| Another pair | A move's call was decoded before its caller was checked. | 10 million empty entries took a server from 48 to 3,389 MiB | refused unread |
| A user | A token of their own, sent as `self*victim`, made the address a known one for the victim. | 7,000 verdicts in 10 s† | at most 70† |
| A stranger | Forged tokens with no name slowed every client that gives none. | 4 s† | no wait† |
| A stranger | A guess at a master's password didn't count, if it named an account on hold or on another pair. | no delay† | throttled† |
| A stranger | `pop3-flood` | 8,612 / 8,571 / 9,104, and a break | 64 / 60 / **118** |
| A stranger | `sieve-flood` | 9,963 / 9,700 / 10,072, and a break | **155 / 137 / 161** |
| A user | `sieve-runs` | 15,821 / 3,112 / 14,103, and the sides still differed 20 s later | 10 / 7 / 13 |
| A user | `sieve-uploads` | 78 / 36 / 87, and with turns alone **146** / 69 / **146** | 9 / 8 / 26 |
| A user | `threads` | 2,175 MiB, with 16,000 messages | 420 MiB, with 64,000 |
| A user | `pop3-lists` | 2,083 MiB | **1,315 MiB** |
| A stranger | `lurk` | **181 / 205 / 252**; 1,006 MiB | **209 / 362 / 356**; 776 MiB |

† In the `auth` package's tests, on a fake clock. The named attacks are in `twinlab bench bully`, and ran with `--scheme PLAIN`.

The pattern: POP3 and ManageSieve were written beside fair shares, and not on top of them. A new protocol should take a `share.Seat`.

## What held
`sort`, `catenate`, `idlers`, `renames`, and `names` for 60 s. The quota, against keywords, MULTIAPPEND and CATENATE. URLs of other accounts. 400 MiB that
COMPRESS had packed into 400 KB (99 MiB). 300 connections guessing through the SASL socket (9 verdicts in 5 s). Folder names that climb out of an export. Escape codes in `mail search` and the log.

On a link of 200 Mbit/s that one user kept full with APPEND, 30 of 30 other accounts' deliveries were on the peer 7 s later, when their side was killed.
The SQL and LDAP lookups and the check of a token's signature were only read: names are parameters or escaped, and an empty password never binds.

## What remains
[Later work](../finishing-fair-shares.md) took up all of this, and says what is left.
- **The bold figures**, so `twinlab bench bully` as a whole still fails. For `lurk` and the floods the likely cause is thousands of connections made at once, which nothing paces.
  After `pop3-flood`, 1.7 cores were still at work a second later. `pop3-lists` took 598 MiB with no other load; the rest is not explained.
- **One SORT or THREAD** may hold 512 MiB, in a folder of over a million messages, and the collector doubles that.
- **A slow script holds the MTA's connections.** Others' deliveries are quick, but only if the MTA has a connection left for them.
- **Records of deleted folders and ended subscriptions** count against no quota. `names` made 7,000 of each in 60 s, in a quota of 1 MB.
- **Each protocol counts its own strangers.** Together they can pass a low limit on open files; the systemd unit's is high enough.
- **A pair with the role `mover`** can change any account, which is more than the move that the directory records.
