# Fair shares: one user, or one guesser, against the rest

**The problem.** Within the first version's documented limits, one account could fill a server's memory, keep its cores for minutes after hanging up, or
fill its disk; and one address could guess without pause. `twinlab bench bully` makes each of those attacks, and others.

## What was chosen
**A message counts for its size or its metadata, whichever is more.** Adding the two would have changed every real user's figure, and made it differ
from Dovecot's. The larger of them leaves real mail alone, and bounds the rest within a small factor. Accounts with no quota need more than that, so a message takes
at most 16 KiB of keywords, and a large change is made in parts of 1 MiB of metadata. The price is that a crash can leave part of a COPY of over
4,096 messages. Refusing such a COPY (RFC 9738) would keep it atomic, but few clients know what to do then.

**Only busy accounts take turns.** Go's scheduler has no priorities, so deliveries come first only if some cores are kept free of IMAP. Two simpler schemes were weighed,
and not built. A fixed number of commands for each account would count those that wait for the peer, and a shared mailbox has hundreds. Turns for every command would put
all users behind one lock, and halve the machine for them. So the store reports when a call has stopped computing, and a read or write that takes over 0.5 ms
loses its core. With `shares.cores = 2` in place of 3, on four, logins' p99 was 137 against 143 ms under `search`, and 167 against 186 under `gang`: too little to give up a core for.

**Memory is claimed after loading,** and what doesn't fit is dropped and loaded again later. An estimate made beforehand can be fooled by keywords that a session hasn't heard of yet.

**Hanging up is found by asking the kernel,** every 200 ms of a long command. A client that has only stopped sending looks the same, so it is sent a line, which a closed socket resets.

**Guessing passes three gates** (`auth/throttle.go`), and the newest goes first. In order of arrival, an owner at the guesser's address would wait behind 4,500 others.
What can't be had: at one address, a first login can't be told from a guess. When `spray` came from the other users' own address, their p99 for logins was 5.8 s.
It now has an address of its own, and the documents say what happens otherwise.

## Figures
Four cores a side, on a machine that was busy with other work (a load of 14 to 68 on 32 cores), so small differences mean nothing. One run each, of 5 s for the first version
and 10 s for this. Only `logins` and the last column ran on the second design's replication. Each cell is the others' p99 in ms, for IMAP / logins / deliveries. Calm, those were 3-12 / 29-74 / 4-42.

| attack | first version | MiB | now | MiB | the same, with `--scheme PLAIN` |
| --- | --- | --- | --- | --- | --- |
| `keywords` | 16 / 149 / 37, with no STORE finished | 224 | 16 / 134 / 20 | 564 | 13 / 6 / 17 |
| `copies` | 77 / 362 / 144; a million messages | 945 | 14 / **143** / 20; 2,048 messages | 197 | 13 / 8 / 16 |
| `search` | 1,062 / 20,266 / 951; 93 refused, 2 breaks | 1,061 | 22 / 184 / 28 | 549 | 18 / 27 / 27 |
| `list` | 3,237 / 8,027 / 3,776; 2 breaks | 2,506 | 23 / **180** / 37 | 253 | 18 / 23 / 28 |
| `append` | 1,238 / 4,985 / 1,060; 44 refused | 305 | **140 / 292 / 208** | 198 | 32 / 31 / 53 |
| `guess` | 216 / 20,109 / 204; 100 refused, and the owner | 312 | 29 / 108 / 39; 14 verdicts | 281 | 20 / 40 / 33 |
| `spray` | 54 / 189 / 77; 100 refused, and the owner | 299 | 25 / **170** / 35; 172 verdicts | 324 | 47 / 82 / 78 |
| `botnet` | 59 / 1,030 / 95; 99 refused, and the owner | 294 | 15 / 133 / 22; 59 verdicts | 329 | 5 / 66 / 9 |
| `logins` | 7 / 14,194 / 13 | 222 | 18 / 52 / 31 | 218 | 32 / 17 / 56 |
| `stall` | 993 / 1,549 / 844 | 698 | 10 / **131** / 13 | 491 | 19 / 13 / 24 |
| `unfinished` | 432 / 1,569 / 495 | 2,692 | 13 / 79 / 22 | 239 | 14 / 9 / 26 |
| `headers` | 6,090 / 15,798 / 5,417; 2 breaks | 2,889 | 30 / **163** / 40 | 394 | 22 / 34 / 40 |
| `flood` | 4,505 / 6,104 / 4,745; a break | 314 | 28 / **186** / 64 | 194 | 23 / 87 / 46 |
| `gang` | 5,937 / 21,267 / 5,969; 114 refused | 911 | 87 / **226 / 119** | 562 | 27 / 30 / 62 |
| `flags` | | | 20 / **137** / 46 | 221 | 11 / 9 / 17 |
| `churn` | | | 10 / 62 / 14 | 201 | 9 / 2 / 17 |
| `upload` | | | 18 / 69 / 32 | 267 | 28 / 9 / 53 |
| `million` | | | 16 / 130 / 25 | 389 | 18 / 12 / 30; 834 MiB |

With `--scheme PLAIN` all 18 pass. In both runs nobody was refused or renumbered, and no link broke. Under 0.3 cores were at work a second after the attacker left, except
after `million` on the second design: that took half as long, and left 3.7 cores busy. An owner whose name was being guessed
logged in after 23 ms, or after 3.7 s from a new address under `botnet`.

**The figures in bold miss the target** of 100 ms or three times the calm. Most are logins with Argon2, of which a tenth are first ones and need their hash. That takes some 35 ms when
calm, and about 100 ms more under attack. The cause [was found later](checks/second-attack.md); it is not the frequency of collections, as `GOGC=400` left it at 119 to 166 ms. `append` had 17 / 170 / 36 in an earlier run.

## Wrong guesses
- That turns would be enough for logins. Before repeats were remembered, their p99 was 371 to 1,233 ms under the attacks on the cores. Remembering them made `logins` into a
  flood of 15,000 connections a second, with 483 ms for deliveries; hence `account_login_rate`.
- That known addresses could always be hashed first. One user who logged in without pause would have kept out every first login. Doubt now only puts a login back by a bounded time.
- That turns are free. On four cores, a session that does nothing but `FETCH 1:* FLAGS` of 25,600 messages takes 17 to 21 ms for each, where it took 12.
