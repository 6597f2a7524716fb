# J35: a spare made a fleet's directory call the real side old

**Fixed.**

- **Found by:** [a test of the rules for spares](../checks/attack-drills.md).
- **Showed:** side a's backup was started on a spare with a's configuration. It never reached b. At its next start the real a took itself for old, and with b down it answered no IMAP.
- **Cause:** any disk of the pair wrote its position to the directory's witness, and the real side lacked the spare's run.
- **Fix:** a disk that may be old says nothing. One that is resumed names its machine, and its word counts against no other machine that has its witness.
- **Cost:** a lost machine that boots after its backup was resumed elsewhere is not stopped by the directory until that successor has linked. It can't be told from production beside a drill.
- **Left:** a resumed clone with the witness, or two spares that have linked, still speak for the side, until the real one next writes. If that is linked, it does so within 5 s and at its stop ([why no more](../what-the-directory-knows.md#a-clones-testimony)). The runbook's drill takes the directory out of the configuration.
- **Test:** `TestASpareCannotTellTheDirectoryThatItsSideIsOld` and `TestALinkedSideOverrulesWhatACloneHasToldTheDirectory` (`test/fleet`).
