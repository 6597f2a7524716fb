# UP5: a CONDSTORE client kept a flag that was set and cleared between two imports

**Fixed.**

- **Found by:** an independent test of imports.
- **Showed:** a phone that had synchronised in between showed the message as read for good.
- **Cause:** only a message whose flags differ got a new modseq, so this one's stayed below the client's.
- **Fix:** the import asks for each message's MODSEQ, and restamps those whose modseq there is above ours.
- **Cost:** those count as changes.
- **Test:** `TestAClientHearsOfAFlagThatWasSetAndClearedBetweenImports`.
