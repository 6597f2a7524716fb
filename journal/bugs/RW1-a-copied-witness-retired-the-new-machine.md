# RW1: a witness that was copied after `twinbox retire` retired the new machine

**Fixed.** It was in no release.

- **Showed:** an operator copied the witness, against the runbook. The new machine said that it had retired and should be left running, and the pair stayed on one copy.
- **Cause:** a retired witness retires any data folder beside it. It must: the old machine may boot with its disk unmounted, and `retire --dead-disk` starts on an empty folder.
- **Fix:** a folder that holds only a seed is meant for a new machine, so its start deletes such a witness, and logs that. An empty folder can't be told from those two cases, so there status names the way out.
- **Price:** a machine that is seeded in place after `retire --dead-disk`, before its peer has heard, makes UIDs jump.
- **Test:** `TestACopyOfARetiredWitnessStrandsNoNewMachine` (`cmd/twinbox`).
