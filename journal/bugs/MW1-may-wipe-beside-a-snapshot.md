# MW1: a former machine could be wiped with the only copy of mail that a snapshot lacked

**Fixed.** 1.2.0 had no `may_wipe`, but said "it has handed over all that it held" in the same case, if the machine had already been told of its successor.

- **Found by:** an independent test, which spoilt the survivor in thirteen ways, and read both disks at the first `may_wipe`.
- **Showed:** b retires. Side a goes back to a snapshot, with its witness or with none, and links with the new machine. The pair says OK, and b says that it may be wiped. The mail since the snapshot is only on b.
- **Cause:** a replaced machine hands over its log, which lacks what a had confirmed. It offers all its mail only for a gap, and a snapshot makes none: no other disk at that meeting knows better. A backup does make one, and was handled.
- **Fix:** b does know better, by the last position that it has heard of a. It asks for no receipt while the host lacks that and has no later gap (`protocol.Outlasts`). Its status is critical, and says to reinstate it. That meeting has no sound disk, and so keeps all that either has.
- **Not chosen:** offering all its mail by itself. The snapshot may have used those UIDs again, and only a gap gives new UIDVALIDITYs.
- **Left:** the pair's own status says nothing of it, as [limit 3](../../docs/limits.md#3-retries-rollbacks-and-uidvalidity) allows.
- **Test:** `TestAMachineIsKeptIfThePairHasGoneBackToASnapshot`, which also follows the advice.
