# N2: clients wait while all of a busy host's servers catch up

**Partly fixed, and [a known issue](../../docs/known-issues.md).** Busy hosts no longer end links or show stale folders. The wait remains, and nothing proves that it must.

- **Found by:** the review of 101206c.
- **Showed:** with 20 servers on four cores, clients waited up to 12 s after a repair ([600 pairs](../checks/600-pairs.md)); that run was not repeated. In a model, twenty pairs share two hosts, each of which serves four reads or syncs at a time. At 100 ms each a listing takes 6 to 9 s. At 150 ms links ended, and listings lacked the other side's mail, at 101206c too.
- **Cause:** a client's work queues with twenty catch-ups. Once a call waited a lease behind the neighbours', its server had finished nothing for that long, and took its disk for hung. Both sides did, and each then served apart.
- **Fix:** heartbeats say whether the sender's disk has lately taken half a lease for something. A side leaves so that its peer's clients need not wait, so beside such a peer it stays, until one call has taken fifteen leases. Slow reads that end also show that a sync is only queueing.
- **Cost:** one field in a heartbeat; 101206c never sets it. A side whose own disk is that slow waits 30 s for a peer that has really hung.
- **Test:** `TestBusyHostsEndNoLink...`, `TestAHungSideLeavesAPeerThatIsSlow`; `TestClientsWaitOnlyFor...`; and `TestClientsDoNotWaitLongOnAHost...`, which is expected to fail.
- **Left:** the wait. No cure was built. Once the link is back a look must have its account's records from both disks, which takes some reads and syncs in a row, each behind the neighbours' queue. A server can hold back only its own share of that queue, and at one call each the twenty still make every call five times as slow.
  The review of 50b7ed17 proposed a limit on catch-ups that a host's servers share. Its best case is that nothing catches up but what clients wait for. So the model was run with only those two accounts on each pair, in place of twenty.
  The first listings took 7.0 to 9.8 s, against 9.6 to 10.4. Twenty clients' own reads and syncs fill a host that makes forty a second. So that limit was not built: it would tie a host's servers together, so that one which is frozen holds up the rest.
  A real host, with larger backlogs, might gain more. That was not measured.
  If only one host is that busy, a call that waits a lease with nothing else ending still passes for a hang, as the promise allows.
- **Attack:** at 400 ms no listing is stale, but some links end just after the model lifts its fault: new calls are then quick, while those in its queue wait seconds more, which is a hang. None ended before that. A disk that hangs wholly leaves in 2.3 s, also if it was slow before, and in 3.6 s if its peer has just had a sync of 1.2 s.
