# Two silences

## The problem
One answer to a heartbeat renewed a whole lease. So 1.6 s of silence, a moment's contact and then a partition cost a command 3.7 s, where the promise is 3 ([R8](bugs/R8-two-silences.md)).
At 3 s that side has heard nothing for 1.4 s, so any cure calls some silences of under 2 s a partition. The question is how few.

## The options
1. **A lease of 1.4 s**, as the review of 50b7ed17 proposed. Every stall of over 1.4 s, less a heartbeat's phase, ends the link. So does a disk that stalls for as long, and `peer.wait` falls to 175 ms.
2. **Two silences share one limit** of 2.75 s, unless the contact between them was long enough for a command (chosen). That is 125 ms and three round trips, and half a second at most. The second silence always gets 0.75 s.
3. **Short leases after every late answer.** The review of 101206c tried that. It ends a link that stalls for 1.4 s in every 1.6, on which no client waits long.
4. **Ending the link when a client has waited 3 s.** The first design did, and [renumbered mail for many wrong reasons](leases.md).

Each run had the same 300 stalls, of 0.1 to 1.7 s and log-uniform, with two whole servers on the fake clock. None is a partition, so every break is needless.
One client sent a STORE 0.3 s after each answer. A cell is links that ended / commands over 3 s, in one run. [The program](two-silences.go.txt) is a test for `test/stories/link`.

| stalls | 2 s, as before | 1.4 s | shared limit |
| --- | --- | --- | --- |
| 2 to 4 s apart, round trip 1 ms | 0 / 0 | 28 / 0 | 0 / 0 |
| 0.02 to 4 s apart, 1 ms | 0 / 0 | 24 / 0 | 2 / 0 |
| the same, 80 ms | 2 / 1 | 30 / 0 | 10 / 1 |
| the same, 300 ms | 6 / 6 | 29 / 1 | 13 / 3 |
| a loaded side, heard only for 20 to 400 ms between them | 0 / 0 | 24 / 0 | 3 / 0 |
| of one side's disk | 0 / 0 | 7 / 0 | 0 / 0 |
| all | 8 / 7 | 142 / 1 | 28 / 4 |

So the shared limit adds 20 needless breaks, where the shorter lease adds 134. It is not free, and on long links the shorter lease bounds more waits. A break can cost new UIDs and a wait can't, so the fewer breaks won.
The four slow commands were not traced. Three silences in a row would explain them: each pair is within the limit, and the command gets one round trip in each contact. That stays [a limit](../docs/limits.md#times-and-other-features).
To sum a whole chain would end the link of any starved machine.

## A peer on 50b7ed17
Nothing new crosses the link. A grant has always said its own length, and a side goes alone only once all that it has given has run out. So this is as safe as two sides with different `peer.lease`.
The older side's clients may still wait 4 s.

On real processes, `test/check -faults two-silences -seed 8` ran for a minute with each pair. fcbe0728 had four waits of over 3 s. This build broke no promise, and nor did it beside 50b7ed17.

## What was wrong
- **Five round trips, with no upper bound**, made a recovery of 1.6 s on the longest link: 22 breaks there, for five slow commands.
- **A silence that outlasted its lease began no recovery.** But a link survives one if the traffic comes just before the next tick. The sweep of contact lengths found 3.9 s.
- **The shortest round trip** was measured afresh whenever the mean was zero, as it is on the fake clock. A stall then passed for the link's length.
