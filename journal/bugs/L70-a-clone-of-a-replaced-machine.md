# L70: a used clone's deletions destroyed mail

**Fixed.** The clone can still get in, but what it has deleted waits in quarantine.

- **Found by:** trying to prove the limit that [E40](E40-a-clone-of-a-stopped-side.md) left.
- **Showed:** a is stopped and cloned. The clone serves a client, and loses its witness. Once a new machine has taken a's place, b links with the clone, and its deletions count.
- **Cause:** the clone can be byte for byte a backup from an outage, whose deletions must count.
- **First fix:** a side remembers the runs of its last 32 peers (`Careers`). That fails if the original never linked after the copy, or b has been rebuilt.
- **Fix:** [nobody has to tell the two apart](../harmless-verdicts.md). A deletion from an old disk on another machine, or from a replaced machine, takes the message out of its folder, and leaves a copy in quarantine, even if it was purged.
- **Cost:** a `quarantine discard` for each such account. Under a legal hold, that has to wait. A clone's moves and flags still count.
- **Tests:** `TestWhatAPossibleCloneDeletesWaitsForTheOperator`, `TestOnlyASidesOwnMachineIsNoClone`, `TestACloneOfAMachineThatHasBeenReplacedDeletesNothing`.
