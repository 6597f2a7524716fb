# SM5: A new account that refused a snapshot never joined

**Fixed.**

- **Found by:** the simulator, with seed 5000001033. Nobody has shown it on real processes.
- **Showed:** an account got its first mail just as a rebuild ended. The mail crossed, but no verdict followed for as long as the link lasted.
- **Cause:** the stale side asked for a snapshot. The rebuild's end then made the account sound, so it sent its report too. It refused the snapshot for want of memory.
  The leader starts its term again at a refusal, and waited for a report that had already been sent.
- **Fix:** the side that refuses starts its term again too.
- **Cost:** none.
- **Test:** `TestAnAccountThatRefusesASnapshotReportsAgain`.

Seed 5000024235, of the same run, was the check's fault. By the log, one part of a verdict brought 30 UIDs, and the next withdrew them, as their bodies were lost.
The new disk noted them for sessions that it can't have had. A snapshot never brings them. The comparison of the two ways now leaves out just such notes.
