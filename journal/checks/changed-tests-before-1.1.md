# The last changed tests before 1.1.0, and a reading of the manual

At 57f0e6a4, by somebody who wrote none of them. Each was read against its earlier form.

## Verdicts
| test | verdict |
| --- | --- |
| `TestStalledTransfersLeaveFilesForOtherAccounts` and `TestAGangOnAFullServerLeavesOthersAFile`, for `TestSlowReadersAreRefusedBeforeTheFilesRunOut` | Stricter about other accounts and uploads, but **looser** twice. Nothing checked that a refused read doesn't pass for a lost message, or that closing a download gives its file back. `TestADownloadThatGetsNoFileIsOnlyPutOff` now checks both, on a real server. Its first form passed with the files never given back, as ended sessions make room too. |
| `TestAnOldStoreIsRebuiltBackedUpAndVerified` | New, and the older test of `bench old` keeps its command line. The rebuild's check is stricter: every message on the new side alone, in place of two old ones for each account. |
| `old_traffic.go` | As strict. It excuses a command only if that ends after `interrupt`, when the servers are being killed, and never a wrong answer. Only the rebuild calls that. |
| `awaitResumed` | **Looser** than it had to be: it waited out any NO or BAD, such as that of a missing INBOX. It now waits only for `NO [UNAVAILABLE]`, which [the manual](../../docs/imap.md) allows. A wrong count fails at once, as before. |
| `TestASkippedMessageComesOnce...` | Stricter: UIDVALIDITY and each UID's content were added. |
| `addOnANewMachine` | As strict. It runs the real command where that is allowed. Elsewhere it demands the refusal, and then goes on to the same merge. |
| `TestARenameKeepsTheMail...` | As strict. The command renames once on a linked pair, and a second rename reaches a side that was dead. The mail, the membership and UIDVALIDITY must survive both. |
| `TestPure` | Looser, and rightly: `sync.Mutex` and `atomic.Int64` can't change what a seed does in one thread, and goroutines and channels stay forbidden. Two older holes were closed: it left out `core/clock`, and an import under another name escaped the list. |
| `rig.Long` | As strict for `make test`, which has no `-short` and runs all of `test/stories` without the race detector. The same tests have the mark as before the sorting, and all are there. N1's test asked only in its own process, which gets neither `-short` nor `-thorough`. It now asks first, as the others do. |
| `isolate.KnownBug` | Stricter than when any failure would do, but it had **a hole**: it read only a complaint's first line. N3's is joined errors that begin with a p99, so lost mail or a crash behind that would have passed. Every line must now match. |
| Its 13 patterns but N3's | Each names its bug's symptom, and those for a command's wait demand that it succeeded. Still accepted: a control (R8, R11, N2, P4) that fails with the same words, and a wait of any length. |

## N3 under load
Its pattern was too narrow as well. A busy machine raises the calm p99, so the first complaint may be a broken link, or a refusal. And "cores were still at work" is never said of this attack.
It now accepts what a stall can cause: a p99, a link that was made again, and refusals, among which the bully counts renumbered mail.
Under the race detector it accepts the 1 GiB of memory too, since a server took up to 655 MiB there, and more with more processor time. All of these passed before, behind a p99.
`bully --untimed` still demands no refusal and no break, in other attacks. The workload and the limits are unchanged. The server is built before the five minutes begin.

All runs had the race detector, on 32 cores with a load of 80 to 120.

| run | its complaints | the test |
| --- | --- | --- |
| One on four cores | p99, and three 503s from `/readyz`, which the first line used to hide | passed |
| Four at once on two cores | p99 | passed |
| One server stopped for 4 s; both | p99, and the link | passed |
| One server killed | the attacker's connection, the crash, and more | failed, as it must |

A server that doesn't answer for the lab's patience of 60 s still fails it, as it does the other benchmarks' tests.

## The manual
- **[Internals](../../docs/internals.md)** was read before the code. A delivery could be followed, but for three words that it hadn't explained: `Side`, `Place` and notice.
  Against the code, step 2 had the push after the append, and left out that large bodies are pulled. Sieve, the peer's sync of the body, and the extra sync before the outbox were missing.
  The stream for calls is not only the operator's, and a burst of new work is paced. The table of rules was checked against each file's comments and functions' names, not line by line.
- **The README:** `go install`, `twinbox up` and every command that it prints worked, the crash included. The console's page was fetched, but not opened in a browser.
- **The changelog's 1.1.0** agrees with the commands' help and with docs/configuration.md.
- **Cases from other servers' bug reports:** 24 of 25 hold. The other needs Sieve's `mime` and `foreverypart`, which the README lists as missing.
