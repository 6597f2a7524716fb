# LX8: an old disk loaded a whole account in one step, and took none of its mail for half a minute

**Fixed.**

- **Found by:** an independent test at the limits of memory, disks and lines.
- **Showed:** a side with 512 MiB started from an old copy, with an account of 400,000 messages. It took 820 MiB, and that account's deliveries waited 27 to 38 s.
- **Cause:** `Empty` doubted every message in one step, and the verdict that ends the rebuild went through them all again.
- **Fix:** `Emptying` doubts them 1,024 a step, while the account is still stale. A doubted fact goes as soon as the peer's says the same. The same rebuild takes 306 MiB, and a delivery waits 1 s (one run, on busy cores). See [the decision](../a-rebuild-in-slices.md).
- **Left:** these still take one step: messages whose UIDs the old disk had never agreed on, those that the peer has deleted since, and a whole account when no disk is sound (`Salvage`, `resume`).
- **Test:** `TestAnOldDiskSetsALargeAccountAsideInSlices`. The simulator's small slices play it too.
