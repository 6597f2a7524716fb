# The attack on the door

It covers [the door](../the-door.md), [the budget for open files](../open-files.md) and, briefly, [status](../honest-status.md).
All timings are from a **busy machine** (load 26 to 124 on 32 cores), so only large differences count. "Old" is 50b7ed17.

## What broke
- [N23](../bugs/N23-stalled-downloads-refused-every-read.md) and [N24](../bugs/N24-stalled-uploads-used-up-the-files.md), both fixed.
- `TestDataFilesArePrivateWhateverTheUmask` failed on a host whose disk is past the warning, as `TWINBOX_DISK_WARNING=1` showed. It is fixed. The other places that start a server were only read.

## Crowds
Real TLS and Argon2id, four cores, one run each. A client hangs up once it is in, and retries after about 5 s. These four cores did about 50 logins a second at best.

| clients | outcome |
| --- | --- |
| 6,000 addresses, logins after 8 s | IMAPS 345, STARTTLS 384, POP3S 393, STLS 379, ManageSieve 383. POP3 and ManageSieve turned newcomers away, at their lower limits on strangers. |
| 12,000 from one address, logins after 28 s | 965; old 820. Neither slowed down, but one address has one place, so the door spares such a crowd no handshake. |
| 12,000 from one address stall in the ClientHello, after it, or in AUTHENTICATE | Nine users from elsewhere waited 57 to 415 ms; old 77 to 671. |
| the same from 9,000 addresses | All nine got in, after up to 6.3 s; old 6.9. They queue behind the handshakes. |
| 2,000, with 64, 256 and 1,024 files | 273, 231 and 255 logins in 8 s. The server stayed up. |
| `bench herd --event stop --sessions 2000 --cores 2 --scheme PLAIN --listed 200` | 99% back in 6.9 s, with no retry. **Two musts were missed:** the longest delivery took 438 ms (250), and the first listing 8.5 times a repeat (5). |

Two earlier runs with stalling clients were void: the users shared the crowd's starved process, and a third of the crowd retried instead of stalling.

## The bully
`--cores 3 --duration 6s --calm 2s`; 18 of the 37 attacks, in 21 runs for each build. Each build failed seven, all on time. No bystander was refused, and no link broke.
Figures are the others' p99 in ms, for delivery / login. The first eight attacks ran before the two fixes.

| attack | new | old |
| --- | --- | --- |
| `botnet` | 26 / 288, failed | 62 / 438, failed |
| `spray` | 74 / 2,311, failed | 83 / 2,236, failed |
| `guess` | 39 / 127 | 46 / 91 |
| `handshakes` | 33 / 69 | 41 / 80 |
| `lurk` | 52 / 67, failed: 0.9 cores left busy | 67 / 72, failed: 1.2 |
| `connects` | 31 / 59 | 70 / 109 |
| `deaf` | 30 / 71 | 33 / 80 |
| `logins` | 65 / 137 | 75 / 154 |
| `stall` | 44 / 83 | 60 / 91 |
| `catenate` | 47 / 81 | 66 / 99 |
| `upload`, delivery only | 158, failed; 67; 89 | 99; 82; 241, failed |
| `search`, delivery only | 137, failed; 59 | 70; 32 |
| `headers` | 79 / 130 | 60 / 111 |
| `append` | 137 / 116 | 118 / 99, failed |
| `pop3-flood` | 65 / 117 | 81 / 101 |
| `sieve-flood` | 122 / 149, failed on `/readyz` | 133 / 132 |
| `flood` | 72 / 156 | 89 / 245, failed |
| `sieve-crowd`, delivery only | 240, failed | 590, failed |

`search` was nearly twice as slow in both runs, which a quiet machine should look at. Peak memory was 20 to 85 MiB higher throughout.

## Status and the witness
- An old pair was upgraded one side at a time, after a kill and after a stop. Both witnesses stayed clear, and mail was taken throughout.
- Both releases' `twinbox status` said OK of either side of the mixed pair. The old side's disk is `unknown`. The console was not opened on it.
- Power loss before each step of `witness.remake` keeps the witness, on a simulated disk. `TestPowerLossAtAnyStepOfRemakingKeepsTheWitness` fails without the sync.

## Changed tests
| test | verdict |
| --- | --- |
| `TestAllProtocolsStrangersAreCountedTogether` | Renamed, and as strict. |
| `TestTheLeastDoubtedAreHashedFirst`, `TestOnlyARepeatOfAGoodLoginIsSparedItsHash` | They follow the verifier's new fields, and are as strict. |
