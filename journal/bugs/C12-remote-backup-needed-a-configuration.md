# C12: A backup from another machine needed a server's configuration

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** the runbook's `backup --admin --token-file --certificate` failed for want of /etc/twinbox/twinbox.toml.
- **Cause:** the file was loaded before the flags were looked at.
- **Fix:** with all three flags it is not read. With fewer, the error names them. `pair add` has the only other `--admin`, and that gives ports to record.
- **Cost:** none.
- **Test:** `TestABackupFromAnotherMachineNeedsNoConfiguration`.
