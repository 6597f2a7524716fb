# RB6: mending a name for the upgrade left its mail behind

**Fixed.** Rank 2.

- **Found by:** an independent test of status, the alerts and the runbook.
- **Showed:** The operator edited a name that had become a bad line, as the upgrade's step said. The user had an empty mailbox.
- **Cause:** An edited name is a new account, and the step was wrong.
- **Fix:** The step, `config check` and the log say to use `twinbox account rename`, which takes such a name.
- **Limit:** Whoever edits it all the same must put the line back, rename that to a name which nobody has had, and copy the mail.
- **Test:** `TestAMisspeltNameIsMendedWithItsMail`. The finder's script holds with the new step.
