# K77: pruning took an account file, and no side could be restored

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** `restore server` failed on both sides with `parts/…: file does not exist`, and restored nothing. That would have come to any pair that had used `account add`, some three weeks after its accounts last changed.
- **Cause:** `passwd.history` and its copy beside the witness have the same bytes. Each got an object, but later bases took their needs from a map by content, which had only one of the two.
  The tests that pruned had accounts that were written by hand, and so no history. `backup --check` read only what the headers named, so it would not have noticed.
- **Fix:** a point needs the very objects that it lists, and equal pieces share one. `--check` reads the account files as a restore does.
  If they are damaged, `restore server` restores the mail all the same, says so, and exits with 1.
- **Test:** `TestTheAccountFilesOutliveThePointsThatFirstHadThem` and `TestALostAccountFileCostsNoMail`. The change to `--check` has none of its own.
