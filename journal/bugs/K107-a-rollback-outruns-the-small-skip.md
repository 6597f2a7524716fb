# K107: a rolled-back machine uses UIDs again after far less mail than in 1.2.0

**Partly fixed.** A start acts on [the signs that it has](../signs-of-a-rollback.md). That page shows why the rest can't be had with small gaps and free restarts.

- **You see:** A client shows the wrong message under a UID.
- **When:** A whole machine goes back to a hypervisor's snapshot, a quiet folder had taken a burst of over 4,000 messages since (32,000 without a registrar), and it serves with its peer and stand-in out of reach.
- **What to do:** Let it reach its peer before its clients. Otherwise have them fetch their folders again.
- **Found by:** a reading of the stated limits against 1.2.0, shown on real processes.
- **Cause:** a start without the peer can skip only within the folder's limit, and an operator's word counted as proof that the survivor is not old.
- **Fix:** a witness knows when it has been put back from a copy, and a disk how long it has lain unused. Folders then take a new UIDVALIDITY, and jumps are wide.
- **Tests:** `TestARollbackThatLeavesASignUsesNoUIDAgain`, `TestAWitnessKnowsThatItIsACopy`, `TestABusyFolderOfAnOldSnapshotStartsAgain`, and their neighbours. `TestARollbackOverABurstUsesNoUIDAgain` is expected to fail. The simulator lacks these rules.

| its kin | now |
| --- | --- |
| K108: the peer is then lost. | Wide, as in 1.2.0, after a copy, or an hour without a registrar. A younger snapshot has the small margins. |
| K109: the registrar's machine is rolled back within an outage, and the side that had raised is lost. | As it was. Nobody who is left differs from a story with no raise. |
| K110: `declare-gone` on a replaced machine, without a registrar. | Wide if that machine was off for an hour. One that was only cut off is like a survivor whose peer has died. |
| K177: an old witness says that UIDs needn't jump. | Not if it is a copy. |
| K301: a snapshot from between a retirement and the successor, which is then lost. | Wide after a copy, or an hour without a registrar. |
| K207: a copied witness makes twins. | The copy gives new mail a new UIDVALIDITY until it links. If it links in the original's place, both may still issue the same UIDs. |
