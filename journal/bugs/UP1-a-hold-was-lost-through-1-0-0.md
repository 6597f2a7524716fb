# UP1: a hold that had passed through 1.0.0 was not obeyed

**Fixed.**

- **Found by:** an independent test of upgrades.
- **Showed:** that side dropped deleted mail, so a new disk on its peer lost it.
- **Cause:** the rules read a flag in the head, which was set only as the hold's note was written.
- **Fix:** opening an account reads the note, in any format, as 1.1.0 has upgraded such folders without it.
- **Cost:** one lookup each time an account is opened.
- **Test:** `TestAHoldThatOnlyItsNoteHasIsObeyed`. The first script links with 1.0.0, which this release doesn't, so the test writes the records that 1.0.0 leaves. On real processes, its steps were run with 1.1.0 and 1.0.0, and both sides were then upgraded. That holds, and shows the bug if they stay at 1.1.0.
