# J34: a clone forgot that it had been used

**Fixed.**

- **Found by:** [a test of the rules for spares](../checks/attack-drills.md).
- **Showed:** a message was expunged on a clone. Its witness was then removed, and production linked with it. Damage to its metadata had the same effect.
- **Cause:** each of those clears the record of use, so that a side's own backup from an outage needs no `admit`.
- **Fix:** the record is set aside, and not dropped. It still counts if the use followed a run that ends, on that disk, before the peer last heard of it. Only a copy has such a run: on a side's own backup, all runs but the last are whole.
- **Test:** `TestACloneThatLosesItsWitnessAfterADrillDeletesNothing`, and three rows of `TestWhichMachinesASoundSideLinksWith`.
