# R9: readers of a flooded account wait

**Open.** Two of its causes are fixed, as [R14](R14-waiting-for-a-slow-leader.md) and [R2](R2-one-burst-and-then-one-disk.md).

- **Showed:** with 400 deliveries a second to one account on a link of 64 KB/s, STATUS waited 3.7 to 5.1 s.
- **Cause:** deliveries are acknowledged with a notice, faster than their records cross, and a look must have all that was acknowledged before it.
- **Fix:** none. After an outage none is possible: a side must take any number of changes, each has some 48 bytes that can't be compressed, and a look that isn't stale needs them all. That is limit 4. On a live link the same count leaves three choices: a stale look, a long wait, or taking mail no faster than the link carries it. The review tried the last. It brought this test to 1.7 s, but a harsher flood still cost 9.7 s, and a healthy side deferred mail beside a slow peer disk, which breaks `available`.
- **Cost:** none.
- **Test:** `TestBugR9...`, expected to fail.
- **Left:** all of it. Slowing deliveries by what the peer has not read, and not by what it has not stored, was not tried. It would spare the slow disk's case, but a flood that outruns the link must then wait or be deferred in the readers' place.
