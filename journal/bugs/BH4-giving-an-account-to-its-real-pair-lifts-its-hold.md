# BH4: `pair reclaim` lifts an account's legal hold, and says nothing

**Partly fixed.** It remains, with a warning, if the losing pair is silent after a restore of etcd, or during an `--assume` for a pair that has made no claim.

- **Found by:** an independent test of legal holds.
- **Promise:** D52: only a release lifts a hold.
- **Showed:** an account was placed on p2 before its own pair, p1, joined. It is put under a hold, with exit 0. The operator then runs `pair reclaim p1`, as "Mail on two pairs" says. The account now has no hold: `mail expunge --purge` exits with 0, and the mail is gone.
- **Cause:** the hold is a note in one pair's copy. `reclaim` and `--assume` change the owner in the directory, and carry nothing. By reading, step 3 of that section then asks for `--release-legal-hold --pair p2`, of which grow.md says "The owner's hold stays". That removes the last trace.
- **In 1.1.0:** yes.
- **Fix:** `reclaim` and `--assume` ask the losing pair through the directory. If it has a hold, the new owner must take one first, or the account stays.
  After a late join they refuse while that pair is silent, until `pair excuse`. That costs a wait of 15 s, and one more command if it is lost or runs 1.1.0. By reading, any report of that pair's since the claim passes for the excuse.
- **Left:** in any other case, a losing pair that is silent for 3 s may be gone for good, so the command goes on, and warns that its holds must be set again.
- **Weighed:** to refuse then leaves no way to take accounts from a pair that is lost, which is what `--assume` is for, and the runbook keeps all servers from a restored etcd until that has been run. To put them all under a hold stops every purge, erasure and `--discard` of a whole pair's accounts after a plain restore. To have the silent pair pass the hold on when it returns leaves the mail open to a purge until then. None was built.
- **Cost:** one request for each account.
- **Test:** `TestAHoldGoesToTheOwnerThatIsNamedAndNoReleaseOfACopyLiftsIt`, `TestNoAccountIsReclaimedFromAPairThatCannotTellOfItsHolds`.
