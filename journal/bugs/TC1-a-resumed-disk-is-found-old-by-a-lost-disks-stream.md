# TC1: a resumed disk was found old again by a lost disk's stream

**Fixed.**

- **Found by:** the simulator's seed 9100002320, with `a stand-in made a sound disk old`.
- **Showed:** a side that was resumed from a backup of before its last rebuild stopped serving at its next start.
- **Cause:** a side loses its disk, and the second one takes birth 1 at its rebuild. That is lost too, and the side is resumed from a backup of the first.
  `Resume` counts up from the births that the backup knows, so it gives out birth 1 again. `Refuted` passed over only what was said at an earlier birth, so the second disk's stream proved the resumed one old.
- **Fix:** `Resume` puts the disk's first UIDVALIDITY above the time of day and all that it has heard of, now strictly. So that number dates a testimony: one below it is from before the operator's word, and says nothing of a resumed disk. Its own later streams have the number, and still give a snapshot of it away.
- **Weighed:** a birth above any that a stand-in has told of fails if that is away. One in the witness fails if the machine is lost. A birth from the time of day would outrank the peer's witness, which `leftBehind` relies on.
- **Left:** if the lost disk's numbers were ahead of the clock, and neither its witness nor a stand-in told of them in time, it takes a second `resume`. That one is needed, to get above them.
- **Test:** `TestADiskThatIsResumedAfterTwoLossesGoesOnServing`, `TestAResumedDiskIsFoundOldByItsOwnStream`, the seed, and on whole servers `TestASideThatIsResumedFromBeforeItsRebuildOutlastsARestart`, which fails without the fix.
