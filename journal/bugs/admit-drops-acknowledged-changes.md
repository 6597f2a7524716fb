# admit: admitting a machine undid its deletions, flags, revocations and locks

**Fixed.**

- **Found by:** a check of the stated limits against the promises.
- **Showed:** a rolled-back side acknowledged all four, and was admitted. The guest could read again, and the locked user could log in.
- **Cause:** an admitted machine handed over only its mail, as it may be [a drill's](../spares.md).
- **Fix:** restrictions are always kept. For all else `admit` [refuses until it is told](../admitting-changes.md) `--keep-changes` or `--drop-changes`.
- **Test:** `TestAMachineIsAdmittedWithItsChangesOrNotAtAllUnlessTheOperatorDropsThem`, `TestAnAdmittedMachinesLocksHoldsAndRevocationsStay`.
