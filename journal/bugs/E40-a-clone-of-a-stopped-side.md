# E40: a used clone of a stopped side deleted mail once it had lost its witness

**Fixed.**

- **Found by:** [the attack on waits and snapshots](../checks/attack-waits.md), on real processes.
- **Showed:** side a was stopped, cloned and started again. A client expunged a message on the clone, which then lost its witness. It reached b while a was down, and b deleted the message.
- **Cause:** a lost witness or a restore sets a disk's use aside, as a backup's deletions are real ones. [J34](J34-a-clone-forgot-its-use.md)'s fix knows a copy by a run that ends too early on it. A stopped server's copy has all of its last run.
  Every test and random history had copied a running side.
- **Fix:** the use also counts if the peer's machine made one of the runs before it, has linked since, and never made the run with the use. Its witness lists its runs, on whatever disk, so a true backup still passes.
- **Cost:** a machine that was rolled back, served clients and then lost its witness needs `admit`, as it would have with its witness.
- **Left:** if the original has not linked since the copy, such a clone has the same record as a backup that was made while the sides were apart. We said the same of one whose original has been replaced, wrongly: [L70](L70-a-clone-of-a-replaced-machine.md).
- **Test:** `TestACloneOfAStoppedSideThatLosesItsWitnessDeletesNothing` (real processes), and a case of `TestWhichMachinesASoundSideLinksWith`.
