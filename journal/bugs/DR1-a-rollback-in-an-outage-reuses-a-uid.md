# DR1: a machine that is rolled back within its peer's outage uses a UID again

**A limit.** It is cured by [a stand-in on a third machine](../../docs/stand-in.md) that answers within a second of the start. Without one it stays: see [the manual](../../docs/limits.md#3-retries-rollbacks-and-uidvalidity).

- **Found by:** an independent test of rollbacks.
- **Shows:** b is stopped, and a's snapshot is taken. Side a shows new mail as UID 2, and is rolled back. Both start, and link before any client comes. The next message gets UID 2, and status says OK.
- **Cause:** the snapshot lacks nothing that b has heard of, so it is the present disk. Only the lost run knew of that UID.
- **Fix:** a side that answers without its peer lodges its disk's position. At a start, a disk is old if a stream there extends its history. The pair then reads that stream, so the lost run's mail comes back too.
- **Test:** `TestAStandInTellsAMachineThatItWasRolledBackWithinAnOutage`.
- **Why no cure with two machines:** both disks and both witnesses are just what they would be after a power cut at the moment of the snapshot. The folder beside the witness goes back with its machine.
  So no rule can tell the two cases apart. One that skips UIDs must do so after every power cut, any finite skip can be outrun, and none brings the mail back.

| tried | result |
| --- | --- |
| A skip at every start, added up. | It cured this, and [did more harm](limit3-a-rolled-back-machine-reused-a-uid.md) elsewhere. |
| A jump of `Extra` only at a meeting of two runs that are both new, by the time since the last link. | It cured the case above on real processes. But every plain restart of the pair then raised UIDNEXT in every folder, by 22,528 in seed 2, and 10 of the first 91 seeds failed. By reading it misses a partition, where b's run goes on. |
| `declare-gone` on the snapshot, before the sides meet. | The UID was still used again. By reading, an account jumps only when it is next opened, and the declaration has lapsed by then. |
| A start's skip, carried through the meeting. | It cured the case above. But a two-minute reboot cost each folder some 68,000 UIDs, four restarts a second apart before a rollback put mail below a UID that had been shown, and the lost run's mail stayed lost with status OK. |
