# N1: a huge account's promotion misses the 60 s

**Open.**

- **Showed:** 75,000 messages with 60 long keywords each, half taken on each side of a partition, took 57 to 188 s to be on both sides.
- **Cause:** a message's keywords cross in its fact, again in the follower's report, and again in the verdict.
- **Fix:** none yet.
- **Cost:** none.
- **Test:** `TestBugN1...`, expected to fail: a link that carries the facts in 30 s.
- **Left:** all of it.
