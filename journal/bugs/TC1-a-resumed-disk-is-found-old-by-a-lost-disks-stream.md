# TC1: a resumed disk is found old again by a lost disk's stream

**Open.**

- **You see:** A resumed side stops serving at its next start.
- **When:** Its backup predates its last rebuild, and it has a stand-in.
- **What to do:** Run `twinbox resume` again.
- **Found by:** the simulator's seed 9100002320, with `a stand-in made a sound disk old`. It shows nothing wrong.
- **Cause:** a side loses its disk, and the second one takes birth 1 at its rebuild. That is lost too, and the side is resumed from a backup of the first.
  `Resume` counts up from the births that the backup knows, so it gives out birth 1 again. The second disk's stream is still at the stand-in, on a third machine.
  `Refuted` passes over only what was said at an earlier birth, so at the next start that stream proves the disk old. A second resume takes birth 2, and lasts. By the same rule, it should take one more resume for each further rebuild since the backup.
- **Tried:** no cure was built. `Resume` could take a birth above any that a stand-in has told of, but one may be away just then. The witness could keep the side's own birth, as it does the peer's.
- **Not checked:** whole servers. It was seen only in the simulator and the pure core.
- **Test:** `TestADiskThatIsResumedAfterTwoLossesGoesOnServing` is expected to fail. `TestASecondResumeOutlastsALostDisksStream` checks the advice.
