# What clients waited for behind a backlog

*Written for the first design: waiting for a backlog's bodies, and its excuses, are gone from [the second](second-design.md).*

[The final check](checks/history-checker-runs.md#the-final-check-twice) left the floods with a wrong answer, refusals in small accounts, and links that ended with no fault.
We ran them again with a server that printed each account's round and the ferry's window four times a second. Nearly all of it happens when the lab
narrows the link to 4 MiB/s, of which the flood's live mail takes up to 60%.

## A reader missed acknowledged mail
A side went on acknowledging from one disk until its verdict or report was *answered*. The peer let its readers in a round trip earlier.

| option | |
| --- | --- |
| Wait for the peer's disk from the moment the verdict or report leaves. | One line, and it cured the test. But up to 4 MiB is then still to cross, and deliveries waited out the lease (`TestManyOpenedBacklogsEndNoLinkAndHoldUpNoDelivery`). |
| Say in each message that we are **ahead**, until all such mail has been sent. The peer admits no reader before it has numbered that. | Kept. Deliveries wait no longer than before. |

The price is up to two more round trips for the first open of an account whose backlog was over 256 KiB. The simulator used to excuse such mail, and now demands it.
Without the flag only 1 seed of 10,000 fails, so `TestAReaderSeesMailThatWasAcknowledgedBehindABacklog` is the better guard.

## Small accounts
There was no regression to find: the two commits between the checks touch none of this. Three things stood in line.

- **Receipts queued behind the receiver's own mail,** on the urgent connection. The sender took its pushes for late, and sent one body in each round trip:
  80 KB in 5 s, with its way of the link mostly idle. Requests and receipts now have a connection of their own. In seed 31001 the slowest fetch for a small account fell from 6.8 to 2.1 s.
- **The shortest request went first to a reader, but not through the window.** A small mailbox's bodies lie apart, so each waited for all sixteen readers of
  a large one. The window's line now has the queue's order.
- **A side sent its backlog only once it had fetched the peer's.** Now both cross at once. With the last change, that fetch took 1.3 s. Each of these figures is one run.

## A catch-up that ended its own link
A full link excuses the peer, but only bulk connections counted, and each side counted for itself. A sender writes in bursts, so it often saw no flood where the receiver did.
Now the urgent connection counts while an account waits for bodies, and heartbeats carry the result.

The other form is a client that has waited through a cut of a second, and runs out of patience on a link that is younger than a second. That is a break by L7, which the check can't know of:
it reported `visible`, `deleted` and `renumbering`, in 4 of the 24 runs with many resets before both backlogs crossed at once. We have not seen it since, but nothing rules it out. Excusing a younger link would turn it
into a refusal, and widen L10.

## One long FETCH
Each thousand messages waited for a round of their own, and at home for the verdict in flight too. Now the later parts need only what was there at the first, and home shows entries at
once if the peer holds the same. What was left was work: 50 to 130 µs for each header, on one goroutine, to look up, open and unpack its body. So 25,000 took 2 s, and a FETCH that
also sat out a lease took over 3 s. They are now [read side by side](long-fetch.md).

## The runs
All with `--timing`, by the author of these changes. Floods last 90 s on 8 cores, with `--flood` 150 to 600, `--outage` 6 to 20 s and 2 to 6 accounts; plain runs last 3 minutes on 4.
The first two rows and the last have the same seeds: 10142, 20182, 20193, 20123 and 31001 to 31004.

| server | load, faults | runs | longest wait | violations |
| --- | --- | ---: | ---: | --- |
| before (960a287) | flood, all | 8 | 8.5 s | `prompt` 54, in 5 runs; `available` 9 and `converges` 1, in seed 31001 |
| 36e225f | flood, all | 8 | 5.6 s | `prompt` 26, in 4; `available` 2, [since fixed](verdicts-in-parts.md#what-went-wrong); `converges` 1, in seed 31001 |
| | flood, `reset,stop,reset,kill` | 8 | 6.4 s | `prompt` 70, in 7 |
| | plain, `flap` or all | 16 | 2.53 s | none |
| with that fix, and a new window | flood, `stop,damage,reset,kill` | 8 | 5.4 s | `prompt` 54, in 7 |

A report spells out five violations of a promise, and in these runs each under `prompt` was a look at the flooded folder. In seed 31001 a rebuild under the flood takes 61 s; we take the narrow link for the cause.
Of 28 more floods on the way to 36e225f, one refused a command in a small account, and one kept two LISTs of a flooded account for 3.2 s.

## What is left
- **A planned restart** into a flood on that link cost small accounts up to 2 s. [That has a page of its own](planned-restart.md).
- **Nothing bounds the work that clients pull forward.** `bench churn` with both servers on two cores of an idle machine kept its link in two runs, and caught up in 6 and 7 s. With both on one core
  the link ended once and three times. Steps were only 40% of that CPU, and clients' FETCHes 27%, so a bound on steps alone would not do.
