# D84: two quick restores shared a UIDVALIDITY

**Fixed**, as far as a clock can tell two restores apart.

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md).
- **Showed:** a pair was restored on new machines, took mail, and was restored again on others within 3 s. A UID then named two messages under one UIDVALIDITY. An ordinary backup would do the same.
- **Cause:** with no witness, only the clock tells the two apart. It counts seconds, and UIDVALIDITYs go in strides of three.
- **Fix:** a server that starts on a backup, and has no witness, first waits for 3 s.
- **Not chosen:** a random step. It would make UIDVALIDITY go down in half of all second restores, and let restores that are days apart collide. Nor a note in the target: a restore may have no right to write there.
- **Left:** a pair that makes folders runs ahead of the clock by 3 s for each. So on new machines, a second restore within that time could give a folder a number that its name had in the first. Two restores that serve at once can share numbers too.
- **Test:** `TestRollbacksInQuickSuccessionShareNoUIDValidity` (`test/offsite`).
