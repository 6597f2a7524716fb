# LM4: the mail log held a subject that a script's `reject` had quoted

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** the `not delivered` line had the whole reply.
- **Cause:** a reason can have variables.
- **Fix:** the log has the code, and "Rejected by a script". The MTA still gets the reason.
- **Cost:** an operator finds the reason in the MTA's log, or in the script.
- **Test:** `TestARejectionIsLoggedWithoutItsReason`.
