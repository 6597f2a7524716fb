# RB7: the restore drill shut renamed accounts out

**Fixed.** Rank 3.

- **Found by:** an independent test of status, the alerts and the runbook.
- **Showed:** On the spare, each renamed account got `NO [UNAVAILABLE]`, and status gave advice that could not help.
- **Cause:** The drill left out `passwd.history`.
- **Fix:** The drill, the list of what to save, and status name it.
- **Test:** Only the finder's script, which holds with the new step.
