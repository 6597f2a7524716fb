# RW2: the sides met in the middle of the `mail expunge` that lets them

**Fixed.**

- **Found by:** [a test that failed by chance](../checks/record-1.3.md).
- **Showed:** the last step of [a runbook](../../docs/runbook/spares.md#a-link-would-mix-two-peoples-mail) exited with 1, though it had removed all the mail. To repeat it failed too.
- **Cause:** only that mail kept the sides apart. Once it had gone they met, the machine was turned away as a spare, and it refused the command's other folders.
- **Fix:** a side that has never heard its peer meets nobody while `mail expunge --apart` runs. Taking the empty folders first would have left the last change's own steps in the race.
- **Test:** `TestANewSideMeetsNobodyWhileACommandEmptiesIt` (`internal/accounts/roster`). `TestANewMachineThatWasResumedGivesNoMailToAnEarlierOwner` runs the command with the network up again.
