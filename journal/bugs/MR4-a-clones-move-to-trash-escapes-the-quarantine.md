# MR4: what a clone deleted by way of another account's Trash escaped the quarantine

**Fixed.**

- **Found by:** an independent test of [L70](L70-a-clone-of-a-replaced-machine.md)'s fix.
- **Showed:** on a clone, a guest moved the owner's message to the guest's Trash, and emptied that. Once the clone got in, neither account had it, and status said OK.
- **Cause:** `endangeredBy` passed over a move to another account, though its copy may cross only as a tombstone.
- **Fix:** such a move leaves a copy in quarantine too.
- **Cost:** so does a true move on a machine that is then replaced. To release that copy puts the message in both accounts.
- **Test:** `TestWhatAPossibleCloneMovesToAnotherAccountWaitsForTheOperator`.
