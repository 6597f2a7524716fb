# J37: a side with a damaged witness was refused

**Fixed.**

- **Found by:** [a test of the rules for spares](../checks/attack-drills.md).
- **Showed:** while apart, a user deleted mail and an operator added an account. That side's witness was then damaged. Its peer refused it, and `admit` would have dropped both changes.
- **Cause:** a new witness is a new machine number, and a new machine that has run an account command is a spare.
- **Fix:** commands don't count against the peer's present disk on a machine that has been linked before. The file of names beside the witness says so.
- **Test:** `TestASideThatHasLostOnlyItsWitnessKeepsWhatItDidApart`.
