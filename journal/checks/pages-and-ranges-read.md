# Pages and ranges, read

A second reading of [flags in pages](../flags-in-pages.md), by a reader who wrote none of it.

## Found
- [FP1](../bugs/FP1-a-range-that-waited-marked-moved-mail.md): a range that had waited could put `\Deleted` on mail that the peer had moved. It is fixed.
- Four parts on their way nearly doubled other sessions' waits. There are two again. A single STORE is 5% slower than in 1.2.0. That page has the figures.

## Run
Few tests of real processes have a STORE of over 64 messages. So the server was built with `FewestInRange = 1` (`go build -overlay`), which makes a range of nearly every STORE. This was before FP1's fix.

| | |
| --- | --- |
| `chaos --duration 0 --seed 1` | 48 faults and 84,484 events, with no violation |
| `test/offsite`, `test/moves`, `test/formats`, `internal/ops/backup/...` | pass |

`test/clients/ranges_test.go` is new. It holds both sides, `SEARCH UNSEEN`, a QRESYNC cache and `verify` to a model of 600 messages:
- ranges on both sides of a partition, against a MOVE, and then a kill;
- a machine that is lost with ranges that only the stand-in has;
- an upgrade from 1.2.0, a paged side that rebuilds one of 1.2.0 with ranges in its backlog, and the other way round;
- folders of formats 4 and 5, with a backlog;
- a restore from pages. This fails if the restore edits their shared list of flags in place.

## Read, with nothing found
- Every `append`, sort, deletion and assignment that a search finds on a list of flags. The rest clone or clip it first, or have a list of their own.
- `Landed`: it skips the wait only for UIDs below the agreed UIDNEXT, under an agreed UIDVALIDITY.
- Ranges from the outbox alone, and `\Deleted` against restores.

## Changed checks
| | as strict? |
| --- | --- |
| The outbox's shrinking is tested with a keyword (cbb17e7c). | Yes: the limits are the same. No test fills the outbox with ranges. |
| The rehearsal of rebuilds ignores `Head.Flagged` and `Head.Paged`. | Yes: both are new, and a snapshot has no pages. Nothing checks directly that `Flagged` bounds all stamps after a rebuild. |
| The text of the mutation "a slice ending between modseqs". | Yes: it is the same comparison, which has moved. |
| The mail log keeps 130,000 changes waiting, not 16,000. | It is no test, and the manual says so. A kill can lose that many more lines. |

## Not done
Power cuts, FP1 on real processes, and timing with cores to spare.
