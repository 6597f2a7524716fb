# R9: readers of a flooded account wait

**Partly fixed.** A flood is slowed to what the link carries, unless it has too many connections. See also [R14](R14-waiting-for-a-slow-leader.md) and [R2](R2-one-burst-and-then-one-disk.md).

- **Showed:** with 400 deliveries a second to one account on a link of 64 KB/s, STATUS waited 3.7 to 5.1 s.
- **Cause:** deliveries are acknowledged with a notice, faster than their records cross, and a look must have all that was acknowledged before it.
- **Fix:** a delivery is stored as before, but its answer is kept back while over 32 of its account's changes are unconfirmed, and the peer has lately taken over 400 ms to *read* new work. So the MTA sends no more on that connection. Nothing is deferred, a slow disk delays nothing, and the wait ends with the link, or 2.5 s after the message came.
- **Cost:** that wait, in a flooded account only. A round trip of over 400 ms looks like a full link.
- **Test:** `TestBugR9AFloodThatThePeerHasYetToRead...`, `TestBugR9AFloodIsNotSlowedBesideASlowDisk`. The review's test is still expected to fail: most runs now wait about 2 s, but 2 of 18 waited 3.1 and 3.3 s.
- **Attack:** beside a slow disk, at 60 deliveries a second, a round trip of 300 ms held every answer for 2.5 s, and each pause of the peer's held them for a second after it. The limit was 250 ms; and now a late report counts afterwards only if new work is held back (`TestBugR9ABusyAccount...`). With 50 a second on each side nothing else changed, nor beside a silent peer. A message's recipients wait together.
- **Tried:** pacing the link alone, which only moved the queue; and keeping answers back for 2 s, which failed in over half of the runs.
- **Left:** each connection may still bring a message every 2.5 s. With 600 of them at 16 KB/s readers waited 27 to 33 s, against 33 to 43 before. A link that can't carry that much leaves a stale look, a long wait for the reader or for the MTA, or a 451, and each breaks a promise. After an outage it is limit 4.
