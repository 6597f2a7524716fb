# S72: a snapshot's vanished UIDs were pruned late

**Fixed.** It cost some space, and no wrong answer.

- **Found by:** the simulator's [comparison of the two ways to rebuild](../snapshots.md#how-it-is-checked), in 2 of 30,000 seeds.
- **Showed:** the rebuilt side remembered 931 vanished UIDs of a folder, where the log left 500.
- **Cause:** a pruning drops in proportion to how many have vanished lately. Those of a snapshot were not counted so.
- **Fix:** they are.
- **Test:** `TestASnapshotsVanishedUIDsArePrunedAtOnce`.

One of those seeds also showed a fault in the rehearsal: 19 deliveries came from the snapshot without their pins. It committed only at its end, and a copy of the records has only what is committed.
So a long snapshot's later extracts were read from before the rebuild. A server freezes the records after the step's commit, and now the rehearsal does too. It compares all that it did.
