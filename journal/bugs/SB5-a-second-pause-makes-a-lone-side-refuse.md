# SB5: a second pause makes a lone side end sessions, and refuse logins and mail

**Fixed.** Rank 3. Found by an independent test of the fixes for RE1 and RE2.

- **Breaks:** D15: a pause should cost only time.
- **Shows:** the peer is dead. The only side is paused for 1.5 s, runs for 1 s, and is paused for 7 s. A waiting NOOP ends its session, LOGIN gets `NO [UNAVAILABLE]`, and RCPT gets 451.
  A side that runs for 1.5 s in every 6.5 s does the same, and answers nothing for its first 18 s.
- **Cause:** `Roster.askAbout` (internal/accounts/roster/gate.go) has a limit by the plain clock, which counts the side's own pause. That pause also begins the listening again, so the limit ends first.
- **1.1.0** answers all three as it wakes.
- **Fix:** the limit counts no more than 250 ms between two looks at the link. A fleet's gate still goes by the plain clock.
- **Cost:** none.
- **Test:** `TestASidesOwnPauseIsNoSilenceOfItsPeers`.
