# KL9: a purge exits with 0, and leaves mail that its user moved meanwhile

**Fixed.**

- **Found by:** an independent reading of what OP3 had left, shown on real processes.
- **Showed:** `mail expunge --folder '*' --text payroll --purge` left 56 of 100 messages, which went from Work to Archive as it read INBOX. That breaks D35 and D63.
- **Cause:** each folder was read once, from a list that was made at the start.
- **Fix:** `search`, `move` and `expunge` list the folders again, and go on with each one's new UIDs. They end with a round in which there is nothing to change, and no new UID has left again.
  After ten rounds they exit with 1. Mail that was received after the start is left out of the later rounds, or a busy folder would never end.
  The alternative, one last look at all of the account's messages, would hold the account for as long as it is large.
- **Cost:** one more STATUS of each folder.
- **Test:** `TestACommandFindsMailThatIsMovedBehindIt`.
