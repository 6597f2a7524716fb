# UP8: `keep_removed` erased a held account after a side had run 1.0.0

**Fixed.**

- **Found by:** an independent test of upgrades.
- **Showed:** the account was erased on both sides, with status OK.
- **Cause:** home lacked the hold, by UP1's cause, and its peer checked only the dates.
- **Fix:** home has the hold again, and the peer refuses while it has one.
- **Cost:** none.
- **Test:** `TestAHoldThatOnlyItsNoteHasIsObeyed`. The first script links with 1.0.0, which this release doesn't, so the test writes the records that 1.0.0 leaves. On real processes, its steps were run with 1.1.0 and 1.0.0, and both sides were then upgraded. That holds, and shows the bug if they stay at 1.1.0. `TestAHoldThatHomeLacksStopsKeepRemoved` has the peer's refusal.
