# L71: on a narrow link, a FETCH waited for the backlog's turn

**Fixed.** 50b7ed17 had it only for bodies of over 32 KiB.

- **Found by:** [V21](V21-a-full-line-with-a-short-queue.md)'s runs.
- **Showed:** on a full line of 1 Mbit/s, a FETCH of an ordinary message outwaited its client's 30 s.
- **Cause:** a body that crosses in parts belongs to the worker that has begun it. A client's request took effect at the next part, but the present one went on waiting as backlog.
  That gets a sixteenth of a link that clients fill, among sixteen workers. And since pieces shrink to 2 KiB on a very narrow path, nearly every body crosses in parts.
- **Fix:** a request recalls the part from its line, even if it came just before the worker took the body. A body of up to 32 KiB keeps its place from part to part, as it did when it crossed whole.

  | `scenario network --fault none --mbit 1 --queue 10ms --length 15s` | runs | with a FETCH of 30 s | such FETCHes |
  | --- | --- | --- | --- |
  | 50b7ed17 | 10 | 3 | 4 |
  | before, in runs that kept their link | 4 | 4 | 20 |
  | short bodies keep their place, alone | 12 | 9 | 37 |
  | and the recall | 12 | 4 | 5 |
  | and a request that came first (now) | 15 | 2 | 3 |

  Most of the last three rows' runs were stopped after a minute, by when nearly all such waits had ended in the others.
- **Wrong guess:** that a long request waited behind all shorter ones. We counted those: nine runs had none. To ask again after 2 s cured nothing, and was taken out.
- **Left:** the line is offered several times what it carries, so twelve clients' FETCHes take about 7 s each, as with 50b7ed17. The rare one of 30 s is not traced.
- **Test:** [parts_test.go](../../internal/replication/bodysync/parts_test.go). That short bodies keep their place has none.
