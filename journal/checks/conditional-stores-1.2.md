# Check EA: the lead for conditional STOREs, repeats beside 1.1.0, and Sieve's patterns

On a62cbe89, with real processes. It was a short check. It found EA1 and EA2.

## What held
- **f30d7edd:** four clients, two on each side, raced for one modseq while mail came. There were 3,570 rounds, on a new pair and both mixed pairs, with pauses under a second or with link resets. Each round had one winner. No STORE took over 0.7 s, and the sides ended alike. At resets, five STOREs on mixed pairs ended with their connection. In 60 rounds without faults no message got a second UID.
- **027092e2, DC3, DC4:** 30 cases on each of seven mixes of releases and upgrades. Mail that both had, a retry or a repeat; deleted on a, directly or by way of another folder; left, flagged, moved, moved back or deleted on b. With a new side in the pair no repeat was lost. Nothing was doubled, and nothing came back that 1.1.0 keeps deleted. But see EA2.
- **720c0bb1:** a retry that was moved away and back had one date on both sides, and kept it through a later MOVE. It got a new UID at the meeting, so this may not have reached the changed line.
- **42b0d4d1, DW1, DW2, DC1:** seven patterns with gaps, on tables of 400 KB, with the word 40, 41, 64 and 65 characters away, agreed with Python's `re`. A table of 8 MB passed 2,000 `:contains` keys (16 s), 200 of `:matches` (23 and 32 s) and 500 of `:regex` (25 s), on busy cores. These were users' scripts, and were not compared with 1.1.0.
- **DW3:** four scripts with a spoilt name. INBOX got one copy, with only its own flags.
- **DC2, TB2:** each page's story, once, through a rolling upgrade.

## Read, and not run
ca6ed39a's fix. Of LC1 only the page was read.

## Are the changed tests as strict?
This is from reading the changes. No mutation was run.

| commit | verdict |
| --- | --- |
| f30d7edd | The edited tests are stricter: a known failure must now pass, in three forms, and the old case of slow reads stays. The tests of P2 and R5 are unchanged, but **no longer meet a lost result**, though their comments say so. The new test covers that, and fails if none is lost. It calls the backend, so it doesn't check what an IMAP client is told. |
| ca6ed39a | **Looser, in a narrow way.** `withoutPassingUIDs` leaves out of the comparison every `NoBody` promotion whose UID the side had no entry for. That is more than its comment says: a promotion that the side had before the rehearsal has no entry either. A way to rebuild that dropped one would now pass, and `Hidden` and `HiddenDeleted` need those for deletions of hidden mail. Keep those that the side's own ledger had, too. |
| 027092e2, 720c0bb1 | As strict. They only add tests. |
| 42b0d4d1 | The fuzz test is stricter. The test of effort has fixed bounds for each byte in place of a relative one. The test of the limit follows the new rule: it takes 2,000 rules to be deferred, not 600, and 1,000 must pass. It is as strict for that rule. |
| a62cbe89 | Stricter. `covering` returns the old waiver or none, and `lastDeletion` finds one whenever the old test did. Moves and flags go by the message's creation, so later changes to older mail are still waived, as before. |
| bdb59ab2 | As strict. No check changes. The image is copied only after the cut and the unmount. |

## Leads
- EA1 with a replaced machine that returns, and with a restore from a backup.
- Conditional STOREs beside a really slow disk, and through kills.
- A Sieve run may now take about 30 s, and one of a minute is given up. A machine half as fast may defer for good what docs/sieve.md says gets through. Three such runs also hold the memory for large messages five times as long as before.
