# RB11: status says OK while the off-site copy lacks old mail

**Fixed.** Rank 3. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Promise:** D53: the copy has all that was acknowledged when status says so, and status warns at a minute behind.
- **How it shows:** Side b is cut off from its peer and from the follower, and takes a message. Over a minute later the sides meet. Status at once says OK, with the row `1s behind`, `1m15s behind`.
  A pair that is restored from that copy lacks the message. By the code, this lasts until the follower's next round of side a has ended, and a minute at most.
  Status also stays OK however old b's copy gets, though a restore of the pair uses both (BK1).
- **Cause:** `Pair.judgeOffsite` (ops/status/offsite.go) takes the younger copy as soon as the state is `linked`. That copy may be from before the catch-up.
- **1.1.0:** has it too.
- **Fix:** the younger copy stands for the pair only if it was made after the pair became safe. Until then status goes by the older.
- **Rejected:** always going by the older. A side's copy is made afresh after each restart, which can take minutes while its peer's has all the mail. The alert does go by each side.
- **Cost:** after an outage the warning lasts until the follower's next round.
- **Test:** the row marked `Bug RB11` in `judge_test.go` (`status`).
