# P70: an early answer costs mail its UID

**Fixed** before [proposals](../proposals.md) were merged.

- **Showed:** on slow disks, a message got its 250, a fault followed at once, and the two sides then showed it under different UIDs. So it was promoted. Without proposals both showed one UID.
- **Cause:** a verdict never goes early, so a proposal put the answer ahead of it. On the leader that mattered if the peer crashed.
  For an account's first delivery on a link, a mere cut was enough, on either side.
- **Fix:** only a follower that has joined proposes. Its verdict comes in the message that its answer waits for, unless the account's last one is still out. That has always been so.
- **Why the simulator missed it:** it asks whether a promotion is allowed, and this one was. Only a comparison with the same story without proposals shows that it was needless.
- **Since then** [slips](../slips.md#uids-after-a-fault) answer before the verdict on purpose, in either role. At one rate of mail no more is in flight than before, so no more is renumbered.
- **Test:** `TestAUIDThatAClientHasSeenOnASlowDiskIsTheSameOnBothSides` and `TestMailThatIsAcknowledgedJustBeforeAFaultKeepsTheUIDThatEitherSideGivesIt`.
