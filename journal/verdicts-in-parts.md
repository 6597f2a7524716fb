# Numbering a long log

*Written for the first design. Waiting for the last body is gone from [the second](second-design.md), and [one verdict in slices](large-accounts.md) has replaced several.*

The busiest of 400,000 accounts has, by the benchmark's law, 4% of the backlog and 6% of the live mail. Its changes waited for its last body, which is at the end of the sweep, and
were then numbered in one step on each side. That was the last 5 to 8 s of a catch-up, and its deliveries waited up to 2.4 s for the account's lock.

| option | |
| --- | --- |
| Send the largest accounts' bodies first. | Not built: some 37,000 scattered reads would be 3 s of the disk. |
| Let changes follow the sweep, a chunk for each 256 bodies (`Allow`). | Kept. The tail after the last body fell to about 1 s in the split. |
| Number the log in several verdicts (`leave`, in `internal/core/protocol/account.go`). | Kept. The worst ack fell from 0.9-1.1 s to 0.3-0.5 s. |

A part is 384 changes, and more on a long link or in a huge log, so that round trips don't dominate. What is left shrinks with each part however fast
mail arrives. The two logs are in different orders, so the other side keeps all of its own until the last part. A rebuild, an audit and a repair stay whole.

The price is in the order of UIDs. Each part is sorted by arrival, but after a partition an account with over 768 changes may get one side's mail
numbered before the other's. What was numbered alone still goes into the first verdict whole, which we take to be the 0.3 s that remains.

## What went wrong
- **Mail was left out of a view.** A verdict can add to the log, so counting the rest back from its end skipped a change. The simulator, with parts of one change, found
  it in 10 of 83,000 seeds before it was committed.
- **Deleted mail was listed, with no body.** Home had numbered it alone, and its deletion lay in a later part when the link ended. The peer, alone, answered its FETCH with
  `NO [UNAVAILABLE]` (flood seed 20182, by our reading). The first part now checks all that was numbered alone against the facts.
- **A reader saw 464 of 2,000 messages.** It had asked before the peer's changes came, so the first part covered all that it knew to wait for. Now no reader is
  admitted between parts. This was in the tree for 20 minutes (b3af633), and 100,000 seeds passed with it: the judge did not ask a linked side for what only its
  peer had held. One repeated open in a benchmark gave it away, and a [review](checks/review.md) found it at the same time.
