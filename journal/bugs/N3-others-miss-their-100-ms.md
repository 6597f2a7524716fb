# N3: under `spray`, `botnet` and `renames` other users missed their 100 ms, and `copies` worked on after its client had gone

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** in timed runs of the bully, logins' p99 was 209 to 692 ms in four of fourteen runs of `spray` and `botnet`, and deliveries' 127 and 105 ms once each. `copies` once left 1.2 cores at work.
- **Cause:** a large COPY was staged until it met the quota, and then dropped. So each of the attack's two thousand refusals wrote to the store, which had that to compact.
  That this was the busy core is an inference: four more runs before the fix left 0.1 cores at most.
- **Fix:** a large COPY that can't fit is refused before any of it is staged.
- **Cost:** a large COPY reads the account's usage first, and if its whole folder would not fit, its entries twice.
  A COPY that has been committed is finished without its client, as it must make all of its copies or none.
- **Test:** the tests marked `Bug N3` (`imap`, `auth`, `fairness`, `listen`). They replace a timed run of `sieve-crowd` that was expected to fail. It passed twice of two, but a test of speed can't pass on every loaded machine: run `twinlab bench bully` for that.

## The missed 100 ms
Printing when each slow command was due showed four causes. The review of 50b7ed17 had guessed at scripts and hashing, which were the lesser part.

| attack | cause | fix |
| --- | --- | --- |
| `spray` | Each degree of doubt put a guess 25 ms further back, and a hash takes 40 or more. So the first hundred guesses were soon all overdue, and ahead of any first login. | A degree counts as two hashes. Doubted logins get a quarter of the cores, as strangers' connections may have half. |
| `botnet` | Addresses go by turns, at the listener and at the cores. So each step of a login waited for a round of 4,500. | Addresses from which somebody has logged in get every other turn, as at [the door](../the-door.md). |
| `sieve-crowd` | Each of 500 accounts' scripts stayed within its own allowance. | Any run of over a millisecond, or on a large message, needs a core. All of them share half of the cores. |
| `sieve-crowd` | Twenty messages of 8 MB were hashed and compressed at once, for 0.7 s. | Beyond 512 KiB that is done in turns, on the same cores. |

The others' p99 in ms, for IMAP / logins / deliveries. These are single runs of `bully --cores 2 --rate 150 --duration 6s` on a shared machine, which is half of the usual cores against the whole attack.

| | `spray` | `botnet` | `sieve-crowd` |
| --- | --- | --- | --- |
| fcbe0728 | 60 / 2,770 / 125 | 45 / 390 / 86 | 183 / 303 / 268 |
| with the cost of doubt, and scripts' turns | 33 / 105 / 62 | 95 / 322 / 180; 209 / 636 / 281 | 86 / 113 / 224 |
| and familiar addresses, and large messages' turns | | 78 / 108 / 94 | 31 / 105 / 55 |

On a quiet machine with the usual four cores a side, `spray`, `botnet`, `sieve-crowd` and `forwards` passed three runs of three, and did so on fcbe0728 too. Under `spray`, deliveries' p99 fell from 21 to 45 ms to 15 to 24.

- **Cost:** mail that is all large messages gets half of the cores for taking them in.
- **Not done:** 4,500 who hang up at once are closed without turns, which took 0.1 s on two cores. To queue them would delay evictions, which free files.
