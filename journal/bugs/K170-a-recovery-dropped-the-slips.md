# K170: a recovery of damaged metadata dropped the slips

**Fixed.**

- **Found by:** [a reading of the slips](../checks/slips-read.md), shown by a story.
- **Showed:** side a acknowledged a delivery on b's slip. Side b lost power and found its metadata damaged, and a's machine was lost. The message was in no account.
- **Cause:** the recovery copied only the accounts' keys, and no outbox has a slip.
- **Fix:** it copies the slips that can be read. They are filed as an old disk's are.
- **Test:** `TestMailThatThePeerHasOnlyAsASlipSurvivesItsRecoveryAndOurDisk`.
