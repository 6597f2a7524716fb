# DR1: a machine that is rolled back within its peer's outage uses a UID again

**Open.**

- **Found by:** an independent test of rollbacks.
- **Shows:** b is stopped, and a's snapshot is taken. Side a shows new mail as UID 2, and is rolled back. Both start, and link before any client comes. The next message gets UID 2, and status says OK.
- **Cause:** the snapshot lacks nothing that b has heard of, so it is the present disk. Only the lost run knew of that UID.

| tried | result |
| --- | --- |
| A skip at every start, added up. | It cured this, and [did more harm](limit3-a-rolled-back-machine-reused-a-uid.md) elsewhere. |
| A jump of `Extra` only at a meeting of two runs that are both new, by the time since the last link. | It cured the case above on real processes. But every plain restart of the pair then raised UIDNEXT in every folder, by 22,528 in seed 2, and 10 of the first 91 seeds failed. By reading it misses a partition, where b's run goes on. |
| `declare-gone` on the snapshot, before the sides meet. | The UID was still used again. By reading, an account jumps only when it is next opened, and the declaration has lapsed by then. |

Both disks and both witnesses are just what they would be after a power cut at the moment of the snapshot. So any cure must skip UIDs after such a cut too.
[Its script](../../test/known/scripts/DR1-rollback-in-an-outage-reuses-a-uid.py) is expected to fail.
