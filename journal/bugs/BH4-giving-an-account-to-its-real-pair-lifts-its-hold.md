# BH4: `pair reclaim` lifts an account's legal hold, and says nothing

**Fixed.**

- **Found by:** an independent test of legal holds.
- **Promise:** D52: only a release lifts a hold.
- **Showed:** an account was placed on p2 before its own pair, p1, joined. It is put under a hold, with exit 0. The operator then runs `pair reclaim p1`, as "Mail on two pairs" says. The account now has no hold: `mail expunge --purge` exits with 0, and the mail is gone.
- **Cause:** the hold is a note in one pair's copy. `reclaim` and `--assume` change the owner in the directory, and carry nothing. By reading, step 3 of that section then asks for `--release-legal-hold --pair p2`, of which grow.md says "The owner's hold stays". That removes the last trace.
- **In 1.1.0:** yes.
- **Fix:** `reclaim` and `--assume` ask the losing pair through the directory. If it has a hold, the new owner must take one first, or the account stays.
  They also ask each pair that claims the account. They refuse while any of these is silent, unless `pair excuse` has been run for it within an hour (`directory/hold.go`).
  The runbook names owners before the servers may reach a restored etcd. That still works, but such a naming ends no doubt and settles no claim. So the account waits until the silent pair has reported.
  If that pair had it, the command must be run again, and then carries the hold. If the account had really moved, nothing more is needed.
- **Tried before:** to go on with a warning, but for a late join. That lifted the hold.
- **Weighed:** to put all such accounts under a hold. That stops every purge, erasure and `--discard` of them after a plain restore.
- **Cost:** one request for each account. A pair that is lost, has a side down or runs 1.1.0 costs a wait of 15 s, and `pair excuse`.
  A side that was not running during a restore now waits for every pair's report before it serves an account that was named meanwhile, as it does for its others.
- **Test:** `TestAHoldGoesToTheOwnerThatIsNamedAndNoReleaseOfACopyLiftsIt`, `TestNoAccountIsReclaimedFromAPairThatCannotTellOfItsHolds`, `TestNoAccountIsTakenFromASilentPairUntilThatIsExcused`, `TestAnOwnerThatIsNamedDuringARestoreServesNothingWithoutItsHold`.
  Two tests in test/moves took an account from a silent pair, and now excuse it: `TestAFinishedCopyIsServedOnceItsPairIsNamed`, `TestAPairNamesAnAccountThatARestoredDirectoryHasTakenFromIt`.
