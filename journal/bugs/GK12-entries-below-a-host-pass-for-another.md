# GK12: entries below a host's name pass for another host, and outlast its revocation

**Fixed.**

- **Found by:** an independent check of the guards, on real processes.
- **Showed:** "h3/x" stayed alive for good, and was given pairs.
- **Cause:** any path that ended in `/report` made a host.
- **Fix:** only a host's name does. A revocation deletes all that the host has written but its report.
- **Test:** `TestAHostIsListedAndRevokedWhateverItHasWritten`.
