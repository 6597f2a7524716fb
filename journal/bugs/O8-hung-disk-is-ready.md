# O8: A side whose disk hung stayed "ready", so nobody was failed over

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Over 20 s into a hang, `/readyz?own` said `ready, alone`, and HAProxy kept all clients there beside a healthy peer.
- **Cause:** Readiness never looked at the disk.
- **Fix:** A side is *hindered* by a stall of over 5 s (and for 10 s after, so that it doesn't flap), by no room for changes, or by a rebuild that was cut short. It then asks its peer, though it has left the link, and steps out only if that side is better off. With no answer the peer may be dead, so it steps out only once the stall has lasted 15 s. The router weighs the two sides' words itself. `twinbox_ready` is 0 in a stall. The review's fix stepped out unasked, which left out both sides, or the only one, when they were merely slow.
- **Cost:** A new answer, 200 `ready as a last resort`. A new kind of connection to the peer's port. Failing over takes about 8 s, and 18 s in a partition.
- **Test:** the tests marked `Bug O8` in cmd/twinbox, test/clients (the shipped HAProxy), internal/fleet/route and internal/node; the guard Y8; `TestSidesThatHearEachOtherAreNeverBothLeftOut`.
- **Attack:** the only side stepped out as "hung" once a sync had waited 15 s for room, though its mail could be read. That now counts as no room. With both real disks hung, or both slow, in any order, one side was always ready, and no probe waited.
