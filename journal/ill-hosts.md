# Hosts that are ill

## The problem
The healer knew two kinds of side: one that runs, and one that doesn't. Its "safe" meant that a pair had once caught up on its present link.
So `host stop` took the only side with room ([FH2](bugs/FH2-host-stop-takes-the-only-side-with-room.md)), and a hung side was never replaced ([FH5](bugs/FH5-a-hung-side-is-never-replaced.md)). Status knew each of those troubles, and the healer never heard of them.

## The rule
A side may be taken away only if its peer can serve alone, and is not behind. `needed`, in healing's spare.go, says so for stops, agents' restarts, changes of keys, planned moves and new accounts. Nothing is stored.

| a side | its peer may stop | the healer |
| --- | --- | --- |
| hangs, or has no volume | no | replaces it after the grace |
| is full, has damaged mail, lets nobody in, or has no route | no | pages `ailing`; moves it on a drain, and a full one even if it can't catch up |
| has the same ailment as its peer | yes, or no disk could be enlarged | pages |
| is away for two graces, whatever the leases say | no | pages `overdue` |

| option | why not |
| --- | --- |
| Make `Safe` strict. | It has no direction. The full side could not be stopped to get a larger disk, and only a safe pair is drained. |
| "Behind" is status's `peer_lags`. | That holds at 250 ms, as under any heavy load, and a stop hands over for 15 s. We take a whole lease, or a message that has waited a minute. |
| Replace a full side unasked. | A few files deleted would cure it, and a side that can't catch up can't retire, so UIDs would jump. |
| Heal on the peer's word alone, after two graces. | It would replace sides that are only slow to start. |

## What a lease says
Only that the stored report is current. It had been taken to say that the agent had restarted ([XS1](bugs/XS1-a-frozen-member-takes-a-stop-back.md)), and how long a host had been silent ([XS4](bugs/XS4-elections-begin-the-grace-again.md)).
The first draft stopped the heartbeat when a write failed. That left out a write that hangs, a copy of the directory that has stopped following, and a report that can't be gathered. So the heartbeat has a timer, which only a current report puts back.

## What the checks found
| check | found |
| --- | --- |
| 15 scripts on real processes | Nothing, in the first draft. Nor did healsim, which had no ailments. |
| Every mix of ailments, drains and contact | 149 complaints about that draft, in 280 mixes. |
| `healsim.Illness`, 2,000 seeds | In 17, the survivor of a healing was itself without a volume. The pair was "healing" for good, with no page. |
| Two old stories, once seeds named their source | A seed whose source came back, handed over and was wiped was kept for good, and paged. |

For the last we wanted the healer to remember receipts. It needs no memory if the wipe waits: a former machine keeps showing its receipt until its seeds have gone.
