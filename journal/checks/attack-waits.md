# The attack on the shorter waits, and on snapshots

Somebody who wrote neither tried to break the fixes of R8, P4, Z12, N1, R9, W1 and N3, those of E23 to E26 and V12, and the named states of a disk.

## What broke
- [E40](../bugs/E40-a-clone-of-a-stopped-side.md): a clone of a stopped side deleted production's mail.
- No test of `merge`, nor their own seeds, failed without the fixes of [E13](../bugs/E13-a-drop-fell-behind-a-deletion.md), [E14](../bugs/E14-a-poured-delivery-beside-its-double.md) or [E15](../bugs/E15-a-shifted-double-was-not-rescued.md). Each now has a test that does. A search of short histories, with and without each fix, found the last two.
