# An attack on the fixes to leases and catching up

These had only been read. Each was now attacked with whole servers on the fake clock, by someone who wrote none of them. Only the tests that found something were kept.

| fix | what was tried | outcome |
| --- | --- | --- |
| [Q2](../bugs/Q2-refused-when-the-link-broke.md) | Twenty breaks of 0.7 s, between links too short for the account's records. | **Broke.** The breaks added up, and a healthy side said `NO` after 31 s. Fixed. |
| [R4](../bugs/R4-ok-for-anothers-change.md) | Two sessions CREATE, RENAME or DELETE one folder within a round trip, and then the peer lists. | **Broke** for CREATE and RENAME: the second was refused at once, and the peer did not yet show why. Fixed. |
| [R2](../bugs/R2-one-burst-and-then-one-disk.md) | 1,100 messages beside steady mail, and in the overflow a reset, a restart of the receiver, deletions, or a body that both sides had lost. | Held: 15 s later the peer kept up. |
| [R3](../bugs/R3-refused-long-after-a-rebuild.md), [R13](../bugs/R13-caught-up-too-soon.md) | A catch-up or a rebuild beside 50 messages a second, cut as soon as the source says that it is over; three round trips, two speeds of disk. | Held: the other side, alone, read all of the backlog. |
| [U6](../bugs/U6-alone-after-a-crash-loop.md) | Three crashes after 0 or 0.4 s, down for 0 to 1 s, at round trips of 0 to 150 ms. | Held in all 18: nothing stale, nothing renumbered. |
| [U7](../bugs/U7-half-rebuilt-side.md) | The peer lost with 30, 70 and 100% of the bodies across, with and without a power cut after. | Held: 0, 6 and all 60 accounts were served, each of them whole. |

Two more came from tracing what the journal had left unexplained: saturated disks ended links ([Z12](../bugs/Z12-peer-whose-reads-hang.md)), and busy hosts then showed stale folders ([N2](../bugs/N2-a-busy-host-catches-up.md)).

## For whoever writes such tests
The fake clock stands still while any goroutine waits for a `sync.Mutex`. Pebble holds one while it syncs the log that it is leaving,
so a test that slows the syncs of metadata hangs if it writes enough to fill a memtable. Slow those of bodies instead. The collector's lock did the same beside slow reads, and is now a channel.

## Not attacked
The fixes made here, and the pacing of new work ([N10](../bugs/N10-a-burst-ends-a-narrow-link.md), [R9](../bugs/R9-flooded-accounts.md)). With them, `twinlab scenario` `backlog`, `slow-disk`, `silence` and `size`,
and 90 s of `chaos --flood 400 --timing`, each passed its one run. Throughput was not measured, and nothing was run on a long link of real TCP.
