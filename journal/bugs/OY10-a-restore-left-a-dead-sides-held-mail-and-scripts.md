# OY10: `restore account` left a dead side's held mail and scripts behind, and exited with 0

**Fixed.** Rank 3.

- **Found by:** an independent test of the operator's tools. 1.1.0 has it too.
- **Showed:** apart, b took a script, and held mail was deleted there. b died and was rebuilt. `restore account --at` brought back only the live mail, and said nothing of the rest.
- **Cause:** `addMail` took only the other point's folders.
- **Fix:** it takes the later of each script too. If that point has held mail that the pair lacks, the command counts it, and exits with 1.
- **Left:** only `restore server` brings that held mail back.
- **Cost:** one listing of the account's deleted mail, in that case.
- **Test:** `TestARestoreNamesTheHeldMailThatOnlyALostSidesCopyHas`, `TestTwoSidesCopiesGiveTheLaterOfEachScript`.
