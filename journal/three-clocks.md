# A lease by three clocks

**The problem.** Linux's monotonic clock stands still while a machine is suspended, so a side woke with a lease that had long run out ([E21](bugs/E21-a-lease-outlasted-a-suspend.md)).
The time since boot counts a suspend that the kernel knows of. After one that it doesn't, a hypervisor may put only the time of day right.

| option | |
| --- | --- |
| Count everything by the time since boot. | No. It misses the second kind. |
| Count everything by whichever clock has gone furthest. | No. A clock that is set would end the peer's silence and the lease that we gave: a split brain on a healthy pair. |
| Add up by how much the other clocks gain. | No. Two clocks are never read at one instant, so the sum creeps, and fast on a starved machine. |
| **The lease that we hold has an end by each clock.** | Taken. Each counts from a reading made before its heartbeat left, so an answer that lay in a socket through the suspend renews nothing. |

A clock that is set forward costs clients one heartbeat, 250 ms and a round trip. One that is set back costs nothing.

That leaves a side whose connections die with no reset. It would end its link after a silence and be alone at once, with its peer in reach.
So a side whose clocks part by over half a lease gives the next link a whole lease after that silence. If the peer is really gone just then, its clients wait 4 s and not 2.

## Result
With mbsync, real servers, and a Go runtime whose monotonic clock leaves out a pause of 5 s. No real machine was suspended.

| tries in which mbsync lost the message | 50b7ed17 | now |
| --- | --- | --- |
| It syncs as the side wakes | 6 of 6 | 0 of 6 |
| 0.3 to 1.8 s later, and resets are dropped | 5 of 6 | 0 of 6 |

## Cost
The clocks are read for each step and each answer.

| | ns for each |
| --- | --- |
| The monotonic clock alone, as before | 33 |
| With the time of day, and the side's lock | 125 |
| With the time since boot, which in Go is a system call | 520 |
| **Reusing that reading for 100 µs** | 155 |

The monotonic clock runs while a kernel stops and wakes its processes, which takes far longer than 100 µs. So no reading is reused across a suspend.
