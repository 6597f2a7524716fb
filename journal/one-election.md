# One election for a whole side

## The problem
When the peer returned, even a NOOP on the side that had stayed up waited for an election in its account, though the winner was known. A review of 43dbbf6a traced a
rebuild with 19,000 sessions: 40,200 session-seconds went on that, and 900 on all else. Each waiting client also took its account out of the catch-up's batches.

## The design
It is three rules, in `core/protocol`. A peer of 1.2.0 sends and gets no roll, and so has none of them.

| | rule |
| --- | --- |
| [roll.go](../internal/core/protocol/roll.go) | As a link begins, each side sends a *roll*: 24-bit hashes of its queue. Of any other account it has nothing to tell until it sends a notice. The peer shows a clean one at once, and *takes* the lead of a changed one with its bid. |
| [glance.go](../internal/core/protocol/glance.go) | A look that finds only what is agreed, or was shown alone, is answered with no write, and leaves the join in its batch. |
| [presume.go](../internal/core/protocol/presume.go) | A side that takes the lead presumes an empty report, and sends its verdict with its bid: one round trip and four messages, in place of two and six. |

A roll costs about two bytes an account. It crosses in pages that begin at 4 KiB, and grow only while the link takes them promptly. It stops at 262,144 hashes, and the accounts beyond have the usual election.
An old or empty disk sends one too, unless it is late or was recovered. The sound side heeds that only after it has read the stand-ins, and makes no glance before the jump that a loss may need.

## What we did otherwise than first planned
- **The returning side cedes nothing; the other takes.** A cession has to be remembered by the side that gives it, and must not cross with one from the other. A side takes only what is on its own roll and not on the peer's, so that can't happen, and a split brain gains too.
- **The survivor does not simply go on as leader.** Whatever it shows ahead is renumbered if the link breaks and the peer shows that folder too, and a join in the background may be minutes away. So a look that would number new mail asks for the join, and waits `peer.wait` at most, as before.
- **No notice for the whole queue.** One for each account that is in use costs its first look a round trip. In the first burst of a narrow link that took up to 0.4 s. Before the bid it could be left out, as the peer must wait for that anyway; this has not been tried.

## The model
[one-election-model.go.txt](one-election-model.go.txt) explores every interleaving for one folder. Copy it to `main.go` in an empty module, and `go run .`: that takes seven minutes.
With the roll, the taken lead and the glance, all seven budgets of faults hold, the largest with 8.4 million states. Each of these fails:

| without | then |
| --- | --- |
| taking only what is off the peer's roll; a notice ending the glances; a glance only at a view that is up to date | A view lacks an acknowledged change. |
| a live mark on the roll; taking nothing from a side that is alone, unless both are | Both marks become live on a link. |
| taking only what is on one's own roll | Both sides lead. |
| a glance only under a mark that has not left | Mail is renumbered with no split brain. |

The presumed report, and a glance after the bid, came later and are **not in the model**. The simulator plays both, and `mutation_elections_test.go` takes the rules out.

## Figures
Both sides and the load shared four cores of a busy machine, with a round trip of 20 ms. Each is one run, and the same build differed by a third between runs. "Waiting" is the sum over all calls of the time until they were admitted.

`catchup --shape day`, with 8,000 mailboxes, 24,000 messages, 3,000 sessions and 1,500 commands a second. Half of the sessions move to side b as it returns.

| | waiting on a, s | on b, s | command p50; longest, ms | longest open, ms | current, s |
| --- | --- | --- | --- | --- | --- |
| no roll | 87 | 124 | 39; 578 | 514 | 2.4 |
| the roll, and glances until the bid | 30 | 137 | 27; 503 | 413 | 2.6 |
| and the presumed report | 33 | 71 | 10; 534 | 276 | 3.0 |
| a later pair of runs, on a busier machine: no roll | 297 | 577 | 24; 1,317 | 1,249 | 3.6 |
| all three, with glances after the bid too | 28 | 173 | 10; 916 | 559 | 2.9 |

`dense`, with 8,000 accounts, 4,000 sessions and 2,000 commands a second. These are seconds of waiting on side a at each repair. No command took 3 s in either. The longest took 2 s in both, which is the lease, so they are probably from the faults and not the repairs.

| | kill-b | cut | rebuild |
| --- | --- | --- | --- |
| no roll | 121 | 122 | 376 |
| all three rules; each fault twice, and half as long | 48; 63 | 70; 24 | 52; 23 |

With 1,500 accounts on a link of 2 Mbit/s, the pair was current in 3.04 s against 3.07, and safe in 7.83 against 7.92.

## Wrong guesses, and what is left
- **That a glance was needed only before the bid.** The catch-up's window holds 3,000 accounts at this round trip, so most sessions' accounts had bid by their next poll. That first version took the waiting in `dense` only from 521 s to 398.
- **That fewer steps would show in the CPU.** `wide` with 12,000 mailboxes took 5.5 and 6.1 CPU seconds with no roll, 3.9 and 6.3 with it, and 5.5 and 6.6 with the presumed report. The noise is larger than any gain. The link carried 4% less. A join still has its three commits.
- **That the first bids could leave before the roll.** In a split brain they then tie, and home leads. The catch-up now waits for the roll, for `peer.wait` at most, which costs up to a round trip.
- **That any changed account should be taken.** If nothing has been shown, that only moves new UIDs to the other lane. Home keeps such a tie.
- The floor for a look at new mail is one round trip and two syncs. The longest commands were twenty times that, with the cores saturated, so the aim of 0.5 s is not met there. The returning side's clients wait most: they need the whole join.
