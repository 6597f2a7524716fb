# A loss is never OK

**The problem.** A change that is acknowledged without the peer goes with its disk. 1.2.0 had `loss` name such mail, but status and `verify` said OK ([RB8](bugs/RB8-status-says-ok-of-a-loss-that-the-witness-has-counted.md)).
Making its count critical looked like one line. But that count was wrong both ways, which a story for each row shows:

| the lost disk had | 1.2.0's count | wanted |
| --- | --- | --- |
| mail, taken apart | some | alarm |
| only a deletion, made apart | none: it counts messages | alarm, as deleted mail is back |
| mail, answered while the peer lagged | none: it wants "apart" | alarm |
| mail that the restored backup has too, and a restart since | some ([SF3](bugs/SF3-loss-names-mail-that-a-restore-brought-back.md)) | none |
| only changes whose answers had waited for the peer, or only looks | none | none |

## What was chosen
The witness has `Own`: the position of the last sync with a client's change that was not to wait for the peer's disk. The core says so in `Writes.Alone`. If the peer was expected to keep up and didn't, the sync that the outbox needs anyway tells the witness.
So no answer waits for another of Pebble's syncs. The witness itself is synced when `Own` is first set and when it is cleared, or a power cut could hide a loss, or invent one.

`Own` is cleared when the queue is empty, and the commit that empties it asks for a sync. A start that finds a disk without that position reports a loss.

## What was weighed
- **Counting the queue's changes.** It has what is merely in flight, and lines that no client asked for. Any busy side's lost disk would alarm.
- **Clearing only on an empty queue.** A busy side's is never empty at a sync, so one outage would arm the alarm for good. So each lease the link also says how old a change must be for the peer to have it.
- **Asking the peer, after the loss, how far it had got.** That would be exact. But the peer's position counts the syncs that it has heard of, and accounts cross in any order, so it proves nothing.

## Only answers count
`Own` was at first set by the commit, so that no answer waited for another sync. But beside a lagging peer an answer comes up to a lease after its commit, and a disk that died in between raised an alarm that no stream could end ([WS2](bugs/WS2-a-loss-is-reported-of-mail-that-was-never-acknowledged.md)).
Now the commit only moves the position, and the witness gets it when the first answer is about to leave, after the stand-in. That answer waits for a sync of the witness alone, and later ones for none until the peer has caught up. A first try used a whole sync of the store, which a test of early acknowledgements counted.

The other way was to trust an empty stand-in: "all was lodged, and there is no stream, so nothing was answered". That costs no sync, but a wiped stand-in looks just the same, and a pair with none would gain nothing.

## The survivor as a witness
A witness that goes with its machine says nothing ([WS1](bugs/WS1-status-is-ok-after-a-machine-is-lost-with-announced-mail.md)). The survivor has two things to go by: notices whose changes never came, and a hello that says `Own` is set, on a link that never became current.
It stores one bit for both, each lease and as the link ends. A notice says whether its answer will wait for a third machine. Such a one doesn't count, and a second follows if that machine fails. Otherwise a fleet would be woken for each answer that was still on its way to the stand-in.

- **An alarm for each machine that is lost with its witness** would be right every time, and teach operators to acknowledge without reading.
- **The sender's `Own` in each heartbeat** needs no table of notices. But it stays set for three leases after a busy side's lag has ended, and is late by a heartbeat when that begins.
- **A gap** would be kept by both sides. But it stops the collection of bodies, and makes every older disk late.

## What is left
- A disk that dies within one sync of the peer's catching up raises a false alarm. On a busy side it is about three leases.
- The peer of a lost machine can't know what that took after their last link. Only a third place can tell. Its own alarm is on its own disk alone.
- The number of messages is still "up to".
