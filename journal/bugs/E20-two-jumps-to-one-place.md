# E20: one UID named two messages after the pair went back to a replaced machine

**Fixed, but for [a limit](../../docs/limits.md#5-several-losses-one-after-another).**

- **Found by:** the review of 50b7ed17.
- **Showed:** b's machine was replaced, both machines were lost, and the first b was repaired and paired with a new a. UID 16777220 named two messages under one UIDVALIDITY. Nobody had overridden anything.
- **Cause:** a and the first b each jumped from the same numbers, by the same distance.
- **Fix:** a jump has an extra that grows with the time since its side last heard the lost machine. [How far to jump](../how-far-to-jump.md) has the design.
- **A second case:** if a's witness survives, the later jump is the shorter, or there is none. So the witness now keeps the birth of the peer's disk.
  A disk from before that is old: the meeting is a gap, status says that mail may be missing, and folders get a new UIDVALIDITY.
- **Cost:** up to 4 million more UIDs for each jump, and one sync a minute on an idle pair. Both sides must speak protocol 13.
- **Test:** `TestNoUIDIsUsedAgainWhenThePairGoesBackToAReplacedMachine` (`stories`). It fails without the extra, without the witness's birth, and if the time is not stored.
  The simulator's jumps have the extra, but it does not play this story.
