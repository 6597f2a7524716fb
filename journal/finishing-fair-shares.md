# Finishing fair shares

**The problem.** After [the second attack](checks/second-attack.md), `twinlab bench bully` still failed, and five things were left open.
All figures here are from idle virtual machines with eight cores: four for the side that is attacked, and four for its peer, the attacker and the other users.
A figure of three numbers is the others' p99 in ms for IMAP / logins / deliveries. [The final runs](#the-final-runs) are at the end.

## The benchmark timed itself
The attacker's 10,000 goroutines ran in the process that also held the others' clients and the wire between the sides. With the same server, `lurk` gave
1,488 / 1,596 / 1,667 that way, and 263 / 908 / 270 and 40 / 227 / 86 with the attacker in a process of its own. It now has one. No limit changed.

## Argon2
Beside nearly any attack, logins took 120 to 320 ms, where a hash takes 30. The library takes 19 MiB for each, and has no way to be given them.

| tried | |
| --- | --- |
| `GODEBUG=madvdontneed=0` | It had helped, but not enough, and only where the systemd unit set it. |
| A helper process for hashes | Not built: a second process to start, watch and limit. |
| Our own Argon2, in a new mapping with huge pages for each hash | Calm logins took 85 and 100 ms. We guess that the host takes such pages back at once. |
| Our own, in memory that is kept | Chosen. Calm logins take 40 to 50 ms, and under attack hardly more. |

The price is 200 lines of cryptography, which a fuzzer holds to the library's results, and a slower hash: 24 ms against 22 in one measurement, and 40 against 30 on a busy machine.

## Storms of connections
A trace of `lurk` showed 1,400 goroutines ready to run, and a wait of 128 ms for each, deliveries included. Strangers were free until they had sent 1 KiB, and any account was free
for its first 250 ms of work. For `gang`'s eight accounts that alone is half a second of four cores.

- **Strangers take turns from their first byte,** by address, and so do their TLS handshakes. The new attack `handshakes` gave 528 / 785 / 547 before.
- **An account is busy after 25 ms.** An honest one loses little by that: it gets a free core at once, or its fair part.
- **Sessions are started 32 at a time.** Otherwise a flood that reconnects still kept 300 to 1,900 goroutines ready (87 / 103 / 145).

Holding back the loop that accepts was a wrong guess. It protected deliveries, but logins then waited up to 170 ms in the kernel's backlog, and once a second for a dropped SYN.
So one goroutine now only empties the backlog, into a line for each address (`listen/fair.go`). Several sockets with `SO_REUSEPORT` were not tried: a second server could then bind the port unnoticed.
What can't be had: a login from the storm's own address waits in its line. In `guess`, up to three of 200 took 60 to 160 ms.

## Memory
`pop3-lists` took 1.3 to 1.6 GiB, and little of that was POP3's. The COPYs that make its two million messages ran ahead of the peer, and one verdict then read all of them. Verdicts in slices
brought it to 0.9 to 1.0 GiB, and a list of 32 bytes a message to under 0.8. SORT and THREAD kept all of each message's keys. They now keep only what they compare, and so may hold 192 MiB in place of 512.

## A fast link
In the first three runs of all 33 attacks, 95 of 99 passed. `botnet` failed once (26 / 209 / 55): its connections come from 4,500 addresses, so turns by address don't help, and that is not mended.
`upload` failed each time (deliveries: 100, 109 and 367), as the link's new window had grown large on loopback, and the sender's queues were copied again and again as they grew.

| tried, three runs each | deliveries | MiB |
| --- | --- | --- |
| Queues that double, and are kept | 51, 82, 69 | 549 to 676 |
| The same, and two large bodies at a time in place of eight | 37, 52, 50 | 536 to 600 |
| Only one large body at a time | 37, 32, 87 | 358 to 457 |
| Chosen: queues that double, and at most 8 MiB of the window for slack | 43, 34, 33 | 395 to 420 |

What that costs a catch-up is not settled: one of 60,000 messages took 3.4, 2.7 and 2.8 s with it, and 2.0, 2.4 and 3.0 s without.

In the final runs `spray` failed once, for logins (214 ms). We have not traced it or `botnet`'s. Our guess is their first half second, when the guesses that the throttle
still allows are hashed on two cores while 4,500 connections arrive.

## Work that went on
After `idlers`, 1.7 to 1.9 cores were still at work a second later. The benchmark excuses that in an attack that writes, but it was a bug: an IDLE never noticed that its client had gone while it reported a change.

## Deleted folders
Their records stay, so that no UIDVALIDITY comes back. Adding them to the mail's figure would take room that a user can never free, and pruning them needs a new rule of the protocol. So they have
an allowance of their own, as large as the quota. The limit of 64 MiB is for good; pruning would be the cure, should a real client ever meet it.

## The clerk
A pair with the role `mover` could write any account's record.

| weighed | why not |
| --- | --- |
| Grant the keys of one account for one move. | Its record names its key and its password, so that would still open any account on the other pair. |
| Keep a move's state under keys of its own. | The change of owner must reach both shares and all routers in one write. |
| The command that starts a move writes its steps. | If it is killed during the freeze, the account stays frozen. |

So a pair asks, under a prefix that only it can write, and `twinbox pair clerk` checks the step against the record. Without roles, a server takes the same step itself.
The router's ManageSieve had also sent passwords in clear text to whatever listened at a server's address. The server now proves its pair's key first.

## The final runs
These runs were on virtual machines with eight cores, whose speed varies, and with Argon2. A cell is the others' p99 in ms for IMAP / logins / deliveries; calm, the medians were 3 / 46 / 5.
98 of 99 passed, three of them by being within three times a calm figure. The one in **bold** failed. Nobody was refused or renumbered, and no link broke.
A second after `million` and `pop3-lists`, which write millions of messages, two to four cores of the pair were still at work.

| attack | first run | second | third | most MiB |
| --- | --- | --- | --- | --- |
| `append` | 8 / 52 / 10 | 9 / 54 / 15 | 10 / 53 / 13 | 197 |
| `botnet` | 16 / 68 / 27 | 6 / 90 / 20 | 29 / 85 / 56 | 310 |
| `catenate` | 50 / 111 / 64 | 3 / 40 / 5 | 8 / 54 / 21 | 274 |
| `churn` | 5 / 58 / 8 | 14 / 56 / 20 | 6 / 47 / 11 | 235 |
| `connects` | 24 / 66 / 30 | 21 / 58 / 26 | 14 / 46 / 20 | 267 |
| `copies` | 13 / 54 / 20 | 4 / 45 / 6 | 6 / 47 / 10 | 220 |
| `flags` | 27 / 72 / 51 | 4 / 41 / 5 | 4 / 46 / 5 | 335 |
| `flood` | 19 / 62 / 24 | 12 / 59 / 14 | 27 / 125 / 44 | 277 |
| `gang` | 21 / 59 / 35 | 38 / 69 / 49 | 38 / 76 / 53 | 497 |
| `guess` | 15 / 51 / 28 | 4 / 46 / 12 | 18 / 59 / 49 | 304 |
| `handshakes` | 8 / 51 / 12 | 8 / 54 / 11 | 11 / 47 / 12 | 254 |
| `headers` | 18 / 60 / 38 | 15 / 60 / 27 | 11 / 58 / 24 | 425 |
| `idlers` | 6 / 49 / 10 | 7 / 40 / 9 | 16 / 72 / 23 | 395 |
| `keywords` | 13 / 51 / 17 | 19 / 67 / 26 | 9 / 49 / 14 | 624 |
| `list` | 5 / 52 / 9 | 6 / 53 / 10 | 9 / 52 / 10 | 329 |
| `logins` | 6 / 57 / 11 | 4 / 49 / 19 | 13 / 58 / 36 | 274 |
| `lurk` | 22 / 50 / 39 | 10 / 57 / 18 | 12 / 39 / 22 | 389 |
| `million` | 22 / 60 / 38 | 59 / 103 / 82 | 17 / 52 / 29 | 570 |
| `names` | 11 / 51 / 13 | 9 / 44 / 23 | 14 / 56 / 21 | 223 |
| `pop3-flood` | 8 / 52 / 13 | 8 / 47 / 12 | 10 / 41 / 27 | 367 |
| `pop3-lists` | 40 / 82 / 55 | 14 / 59 / 21 | 20 / 61 / 29 | 847 |
| `renames` | 24 / 53 / 50 | 19 / 49 / 38 | 23 / 51 / 44 | 518 |
| `search` | 7 / 51 / 10 | 9 / 50 / 11 | 14 / 62 / 18 | 461 |
| `sieve-flood` | 30 / 71 / 40 | 33 / 75 / 46 | 38 / 86 / 45 | 244 |
| `sieve-runs` | 14 / 57 / 23 | 4 / 47 / 7 | 5 / 48 / 8 | 222 |
| `sieve-uploads` | 39 / 91 / 56 | 3 / 37 / 4 | 7 / 47 / 15 | 274 |
| `sort` | 23 / 62 / 30 | 7 / 49 / 9 | 7 / 48 / 9 | 363 |
| `sort-million` | 13 / 56 / 19 | 11 / 52 / 15 | 48 / 93 / 67 | 702 |
| `spray` | 18 / 71 / 48 | 17 / 68 / 30 | **52 / 214 / 89** | 301 |
| `stall` | 6 / 46 / 10 | 6 / 49 / 10 | 7 / 48 / 14 | 560 |
| `threads` | 26 / 60 / 36 | 10 / 56 / 16 | 14 / 63 / 22 | 565 |
| `unfinished` | 14 / 59 / 23 | 4 / 45 / 5 | 16 / 57 / 22 | 281 |
| `upload` | 14 / 52 / 28 | 16 / 50 / 25 | 20 / 50 / 32 | 396 |
