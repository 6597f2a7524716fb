# OT3: a seed deletes the last copy of a missing volume's mail, and still passes for whole

**Fixed.**

- **Found by:** an independent check of the operator's tools, on real processes.
- **Showed:** after a whole seed, the survivor moved 50 messages to its cold volume, and that disk went. The next pass deleted the seed's own files of them, and exited with 0. That breaks D80, D81 and D63.
- **Cause:** a file that was gone in two passes counted as lost. The pass then replaced the records, and removed the files that only the old ones used.
- **Fix:** each pass compares its records with the files. If the old records have a sound copy of a body that the new ones lack, they and all files stay, and `twinbox seed` exits with 1. The seed can still be seated, which brings that mail back to the pair.
  To stop at any file that is gone would have been simpler, but one lost message would then freeze a seed for good.
- **Cost:** each pass reads the index of bodies once, on the new machine. That was not timed.
- **Test:** `TestASeedKeepsTheLastCopyOfMailThatTheSurvivorLoses`.
