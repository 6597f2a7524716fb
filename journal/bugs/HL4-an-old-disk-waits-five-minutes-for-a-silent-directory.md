# HL4: on a fleet's hosts, an old disk waits five minutes for a silent directory

**Open.**

- **You see:** Two sides that can talk stay apart for 5 minutes, and only one serves.
- **When:** On a fleet's hosts, one comes back with an old disk while etcd is away.
- **What to do:** Bring etcd back.
- **Found by:** [a reading of late changes](../checks/late-changes-read.md). It breaks the 60 s of `converges`. A replacement may wait for the directory, but this machine has its seat.
- **Cause:** the cure of [HL2](HL2-a-blip-of-etcd-makes-a-healing-jump-by-millions.md). The sound side refuses each meeting until its registrar answers, or `Limits.Insist` has passed.
- **Rejected:** to insist for under a minute. A longer outage would then leave a gap that stops some clients for good, where this costs only time.
- **A lead:** let the sound side's changes cross meanwhile, and put off only the jump.
- **Test:** `TestAnOldDiskLinksWithinAMinuteThoughTheRegistrarIsSilent` in test/stories/uids, which is expected to fail.
