# The bully on three cores

Both servers and the attacker shared three cores of a busy machine, where `twinlab bench bully` wants twelve. The first 22 attacks ran on 294e0dbc, beside compilers and other tests.
So these runs say little about its limits on time, which many of them missed.

- **In 35 attacks nobody was refused, and no link broke.** `million` was cut off after five minutes, in its preparations. `pop3-lists` was interrupted twice, and `sort-million` was not run.
- **`threads`** found that [making summaries ahead](../summaries-ahead.md) kept the pair busy after the attacker had gone. That is fixed.
- **`sieve-crowd` is suspect, and not traced.** The others' deliveries had a p99 of 0.4 to 1.2 s in seven runs of ten, and of 40 ms in the rest. Four of the seven were on 294e0dbc. Six were on tmpfs, and where we looked IMAP stayed quick, so the machine may not be to blame.
- **`lurk`** left 1.0 and 0.7 cores at work a second after its end, the first on 294e0dbc. That is not traced either.
- **`deaf` and `connects`** missed their times on the shared disk after [L49](../bugs/L49-evicted-before-it-spoke.md)'s fix, in three runs, where 294e0dbc passed one of each. On tmpfs both builds passed all three runs, with IMAP at 28, 13 and 52 ms against 10, 8 and 40 before.

## Again, before 1.1.0
On three cores again, at a load of 70 to 95, with `--rate 100 --calm 2s --duration 4s`. Nobody was refused, no link broke, and no server passed 430 MiB.

| | attacks |
| --- | --- |
| passed | `append`, `churn`, `connects`, `forwards`, `handshakes`, `headers`, `list`, `names`, `search`, `sieve-clock`, `sieve-crowd`, `sieve-runs`, `sieve-uploads`, `sort`, `unfinished`, `upload` |
| missed a p99, with 120 to 420 ms | `botnet`, `catenate`, `deaf`, `flood`, `gang`, `guess`, `lurk`, `pop3-flood`, `sieve-flood`, `spray`, `stall` |
| missed it with 1 s | `idlers` |
| cut off, or not run | `renames`, `threads`, `flags`, `million`, `pop3-lists`, `sort-million` |

None of the misses was traced. `sieve-crowd` passed twice, with deliveries at 51 and 54 ms.
Its slow runs above were mostly on tmpfs, where we have since seen the `fallocate` of a new log hold up every commit for seconds. That may be their cause.

Before that, beside other tests, `keywords`, `copies`, `logins` and `sieve-crowd` passed, and `spray`, `guess` and `handshakes` missed their times. So did `botnet`, whose owner's login took 5.3 s.
