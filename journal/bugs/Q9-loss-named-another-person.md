# Q9: `loss` and `status` named the wrong person for a renamed account's lost mail

**Fixed.**

- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** after ann had been renamed to anne, her lost messages were listed as ann's. If that name had a new owner, the runbook's next steps restored, and told, that one.
- **Cause:** both printed the name that the account's key was made for.
- **Fix:** the server gives the name that the key has now. `loss --json` has it in a new field, `names`.
  In the same pass: the refusal of the other side's data folder advised emptying it, which destroys both copies if two disks were swapped. It now says to keep the contents.
- **Cost:** none.
- **Test:** `TestLostMailIsListedUnderItsOwnersPresentName` (`test/clients`).
- **Limits:** some lines of the log, and a backup's list of what it lacks, still have the first name.
- **Attack:** its test fails without the fix.
