# The bully and the scenarios, on the server of 1.1.0

On 256f2f4f, **34 of the bully's 37 attacks passed, and 45 of 46 scenarios.** All four misses are times. No run lost or doubled mail, or gave a wrong answer.
So the aim that every attack passes is **not met**, and no idle machine has tried it.

The runs had ten of 32 virtual cores, where the bully wants twelve, so the attacker shared side b's. The other cores and the disk were busy, and the simulator ran on all of them at idle priority.
The load was mostly 75 to 110. Calm, IMAP's p99 was about 16 ms, where an idle machine gave 3.

## The bully
Each attack ran once, with the default settings. A cell is the others' p99 in ms for IMAP / logins / deliveries, and a miss is in bold. Nobody was refused, and no link broke.
9 of the passes had a figure over 100 ms, but within three times the calm one, which a busy machine makes easier.

| attack | attacked | calm | most MiB |
| --- | --- | --- | --- |
| `append` | 38 / 105 / 47 | 17 / 68 / 21 | 281 |
| `botnet` | 26 / 92 / 50 | 16 / 90 / 22 | 295 |
| `catenate` | 21 / 66 / 25 | 16 / 73 / 20 | 300 |
| `churn` | 18 / 70 / 23 | 8 / 56 / 13 | 277 |
| `connects` | 70 / 120 / 80 | 14 / 66 / 21 | 388 |
| `copies` | 25 / 83 / 27 | 16 / 64 / 22 | 280 |
| `deaf` | 25 / 69 / 26 | 15 / 80 / 23 | 356 |
| `flags` | 21 / 72 / 26 | 16 / 61 / 22 | 345 |
| `flood` | 26 / 104 / 36 | 14 / 70 / 22 | 311 |
| `forwards` | 39 / 146 / 44 | 21 / 72 / 24 | 275 |
| `gang` | **48 / 135 / 119** | 14 / 69 / 20 | 471 |
| `guess` | 22 / 84 / 27 | 18 / 68 / 23 | 302 |
| `handshakes` | 31 / 86 / 38 | 19 / 72 / 24 | 331 |
| `headers` | 41 / 110 / 50 | 18 / 69 / 22 | 443 |
| `idlers` | 29 / 101 / 28 | 16 / 61 / 21 | 431 |
| `keywords` | 26 / 80 / 25 | 19 / 71 / 21 | 407 |
| `list` | 23 / 73 / 29 | 15 / 64 / 22 | 397 |
| `logins` | 19 / 67 / 28 | 13 / 63 / 20 | 297 |
| `lurk` | 32 / 74 / 58 | 18 / 57 / 21 | 563 |
| `million` | 33 / 76 / 48 | 26 / 60 / 100 | 525 |
| `names` | 24 / 89 / 29 | 19 / 72 / 23 | 290 |
| `pop3-flood` | 28 / 97 / 49 | 16 / 61 / 19 | 394 |
| `pop3-lists` | 25 / 80 / 30 | 15 / 74 / 22 | 764 |
| `renames` | **42 / 74 / 105** | 15 / 62 / 20 | 640 |
| `search` | 26 / 100 / 31 | 19 / 81 / 21 | 549 |
| `sieve-clock` | 40 / 103 / 61 | 20 / 70 / 26 | 337 |
| `sieve-crowd` | 40 / 101 / 47 | 18 / 66 / 22 | 489 |
| `sieve-flood` | **94 / 136 / 121** | 16 / 81 / 23 | 273 |
| `sieve-runs` | 18 / 75 / 23 | 21 / 70 / 26 | 279 |
| `sieve-uploads` | 20 / 72 / 28 | 16 / 68 / 19 | 393 |
| `sort` | 25 / 79 / 31 | 16 / 69 / 22 | 463 |
| `sort-million` | 30 / 84 / 70 | 17 / 71 / 21 | 811 |
| `spray` | 30 / 92 / 62 | 17 / 66 / 22 | 304 |
| `stall` | 32 / 111 / 40 | 16 / 56 / 21 | 550 |
| `threads` | 30 / 92 / 46 | 16 / 63 / 21 | 602 |
| `unfinished` | 21 / 63 / 22 | 16 / 63 / 19 | 317 |
| `upload` | 40 / 78 / 56 | 15 / 69 / 21 | 360 |

The three misses are deliveries, and none was traced. Here is that figure in every run of those attacks. The later runs were made to compare the builds, and don't replace a miss.

| | shortened, before the last changes | 256f2f4f | 50b7ed17 |
| --- | --- | --- | --- |
| `gang` | 93 | **119**; 62 | 71; 61 |
| `renames` | **108**; 80 | **105** | 89, shortened |
| `sieve-flood` | 98 | **121**; 68 | 80 |

Back to back, at a load of about 60, the builds were alike: 62 against 61, and 68 against 80. But 50b7ed17 missed in none of its four runs, so a small regression is not ruled out.

### Before the last changes
These ran with `--calm 2s --duration 5s`, on the attacks that [three cores](the-bully-on-three-cores.md) had left in doubt. Three more starts failed because the server had not been built yet.

| build | runs | passed | missed |
| --- | --- | --- | --- |
| 63cefe7b | 21 | 16. `idlers`, which had missed with 1 s, gave 14 / 77 / 25. | `lurk` three times of three, by the work left afterwards; `guess` once of two, with logins at 214; `renames` |
| with [B80](../bugs/B80-quoted-strings-were-read-byte-by-byte.md)'s fix, which `lurk` led to | 5 | `lurk` twice, `renames`, `sieve-crowd`, `keywords` | |
| 50b7ed17 | 6 | `idlers`, `botnet`, `renames` | `lurk` likewise; `spray`, with logins at 376; `guess`, with deliveries at 169 |

## The scenarios
Each ran once, up to seven at a time on the ten cores, with the data in memory. Opens, acks, IMAP and others are p99s; times are in ms unless they say otherwise.
*Large account* is the longest wait of the huge account's owner, and *UIDs* the most for one message. Of the cases on two cores, only three were run.
Fifteen earlier runs, on 63cefe7b with B80's fix and five at a time, all passed. They had each of the eight scenarios, and `slow-disk --when partition`.

| `twinlab scenario ...` | seed | figures |
| --- | --- | --- |
| `backlog --mbit 10 --after outage` | 735202147 | safe in 32.0 s; opens 159; large account 1152 |
| `backlog --mbit 10 --after partition` | 88068654 | safe in 16.7 s; opens 114; large account 574 |
| `backlog --mbit 100 --after outage` | 780882247 | safe in 37.5 s; opens 163; large account 8972 |
| `backlog --mbit 100 --after partition` | 66167484 | safe in 32.4 s; opens 169; large account 14793 |
| `backlog --mbit 1000 --after outage` | 133588916 | safe in 21.8 s; opens 473; large account 15055 |
| `backlog --mbit 1000 --after partition` | 850553617 | safe in 26.2 s; opens 677; large account 23133 |
| `backlog --mbit 2` | 152343820 | safe in 32.0 s; opens 423; large account 689 |
| `backlog --mbit 2`, on two cores | 592233937 | safe in 32.5 s; opens 380; large account 766 |
| `list-status` | 772096161 | longest 113 |
| `mbsync` | 146553966 | missing 0 |
| `network --fault break --towards a` | 768778857 | longest 2096; UIDs 1; linked after 259 |
| `network --fault break --towards b` | 313295164 | longest 2154; UIDs 1; linked after 258 |
| `network --fault break --towards both` | 959419672 | longest 1852; UIDs 1; linked after 206 |
| `network --fault flap --towards a` | 949426749 | longest 1290; UIDs 2; linked after 5754 |
| `network --fault flap --towards b` | 917424874 | longest 1336; UIDs 1; linked after 5503 |
| `network --fault flap --towards both` | 452700978 | longest 1024; UIDs 1; linked after 5660 |
| `network --fault loss --towards a` | 60623975 | longest 1477; UIDs 2; linked after 5505 |
| `network --fault loss --towards b` | 281352864 | longest 573; UIDs 1; linked after 5704 |
| `network --fault loss --towards both` | 937030428 | longest 795; UIDs 1; linked after 5407 |
| `network --fault mtu --towards a` | 943471168 | longest 1736; UIDs 2; linked after 68 |
| `network --fault mtu --towards b` | 106225113 | longest 675; UIDs 1; linked after 205 |
| `network --fault mtu --towards both` | 798543776 | longest 1510; UIDs 1; linked after 1262 |
| `network --fault none --mbit 2` | 847010470 | UIDs 1; linked after 31 |
| `network --fault none --round-trip 300ms` | 767311641 | UIDs 1; linked after 38 |
| `network --fault path --towards a` | 666214048 | longest 567; UIDs 1; linked after 19 |
| `network --fault path --towards b` | 378955165 | longest 1220; UIDs 1; linked after 44 |
| `network --fault path --towards both` | 194328058 | longest 1583; UIDs 1; linked after 41 |
| `restart` | 320484873 | none renumbered, stale or refused |
| `silence` | 895630212 | longest 2013 |
| `size --mbit 2 --mib 8` | 419057260 | safe in 30.2 s; others 106 |
| `size --mbit 2 --mib 8`, on two cores | 981238470 | safe in 30.2 s; others 92 |
| `size --of message` | 620278340 | safe in 6.7 s; others 40 |
| `size --of message`, on two cores | 354143995 | safe in 7.9 s; others 133 |
| `size --of promotion` | 766411119 | safe in 203.2 s; others 62; large account 109789 |
| `size --of rebuild` | 703969902 | safe in 10.7 s; others 43; large account 112 |
| `size --of store` | 777448891 | safe in 74.9 s; others 40; large account 152 |
| `size --of views` | 225068972 | safe in 68.9 s; others 72; large account 1048 |
| `slow-disk --iops 100 --when returning` | 795487969 | acks 256; IMAP 152; longest 1770 |
| `slow-disk --iops 100 --when running` | 90038265 | acks 115; IMAP 313; longest 514 |
| `slow-disk --iops 20 --when returning` | 613036296 | acks 49; IMAP 23; longest 1802 |
| `slow-disk --iops 20 --when running` | 759959735 | acks 68; IMAP 303; longest 481 |
| `slow-disk --iops 400 --when returning` | 9515782 | acks 207; IMAP 95; longest 1898 |
| `slow-disk --iops 400 --when running` | 602396990 | acks 154; IMAP 107; longest 220 |
| `slow-disk --when partition --outage 60s` | 46453602 | acks 70; IMAP 283; longest 2018 |
| `slow-disk --when partition` | 55091867 | acks 59; IMAP 274; longest 1831; **`prompt`: one wait of 4376** |
| `slow-disk --when power-cuts` | 695054822 | acks 75; IMAP 45; longest 2178 |

### The miss: a wait of 4.4 s beside a slow disk, not traced
A client of the healthy side opened its inbox 70 ms after the link came back, and waited 4.4 s. The pair was current after 6.4 s. That was one of 44,224 checks of `prompt`.
The slow side had served that account until 2.4 s before the cut, and took one delivery for it while apart. The healthy side had delivered, listed and flagged mail there meanwhile.

The scenario's own limits let such an account wait. `prompt` lets it only if the slow side showed it while the sides were apart or behind, as in [limit 4](../../docs/limits.md#4-a-side-that-is-behind-needs-its-peer), and here it had not.
So as it is worded, the promise was broken. It resembles [L72](../bugs/L72-a-slow-peer-in-a-catch-up.md), where a first command waits for a slow peer's bid, but we have not shown that it is that.

Twenty forms of a story with one such account, and syncs of 0.9 or 1.5 s, waited 250 ms at most, so there is no test. A form with 100 more accounts did not finish in three tries: a commit waits for Pebble's lock, which stops a story's fake clock.

### Long times that no scenario judges
- `size --of promotion` was safe after 203 s, and its owner waited 110 s. That is [L73](../bugs/L73-a-promotion-rewrites-keywords.md)'s case, at over twice its page's figures, on cores that six other runs shared.
- `size --of views` and `store` were safe after 69 and 75 s, which is over the 60 s that are promised of a machine that isn't starved.
- In `backlog` at 100 and 1,000 Mbit/s, the owner of 125,000 or 200,000 new messages waited 9 to 23 s, though the link can carry their records in 3 s or less.
