# RQ3: when the deleting side's disk was lost, mail that had been moved and moved back returned

**Fixed.**

- **Found by:** an independent comparison of runs with a lost disk and without, on real processes.
- **Showed:** apart, a moved a message to Later and back. Side b deleted it by way of Bin, and lost its data folder. It came back in INBOX.
- **Cause:** a stand-in's stream had a second form of the rule, `overruledBy`, which lacked the test for moves that end where they began.
- **Fix:** that form is deleted. See [the one function](../one-rule-for-moves.md).
- **Test:** `TestAMoveSavesAMessageByWhatTheClientsDidAlone`.
