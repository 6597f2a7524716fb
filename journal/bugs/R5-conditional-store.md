# R5: a conditional STORE was carried out, and answered MODIFIED

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after a reset of the link, the only client that claimed a message was told that it had lost.
- **Cause:** the follower asked again, and failed on its own first change.
- **Fix:** once a request has gone unanswered, by a reset or an account that is set aside, any outcome but full success ends the session with BYE.
- **Cost:** that client must connect again and look.
- **Test:** `TestAConditionalStoreThatWasCarriedOutIsNotReportedAsFailed`, `TestAConditionalStoreThatReportsModifiedHasChangedNothing` (`stories`).
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
