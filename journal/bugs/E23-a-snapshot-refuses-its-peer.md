# E23: a machine that was rolled back took its real peer for a spare

**Fixed.** It came with [the rule for spares](../spares.md), and was never released.

- **Found by:** the simulator, in five of 100,000 fresh seeds from 700000001, at 57f0e6a4. Later reproduced on real processes.
- **Showed:** a whole machine went back to a snapshot, witness and all. It refused its peer and went on serving, so it could use a UID again. The peer did not refuse it, so the only `admit` to be had was the wrong one.
  - 700007851, 700008857 and 700026278: the peer had been resumed in mid-rebuild, and a resumed disk's word did not count.
  - 700046247 and 700091698: the sides had since met with no sound disk, so the peer's was not the disk that the snapshot knew. Nor was its machine: it had been rolled back in the first, and was new in the second.
  - A third way came to light later: only the peer stored their first meeting, at which neither disk was sound.
- **Cause:** the snapshot asked whether the visitor was the peer that it remembered. After enough repairs nothing of that peer is left. [E22](E22-a-snapshot-refused-its-rebuilt-peer.md) was the same fault.
- **Fix:** it asks whether the visitor has met this very machine at a later time. Where that can't be shown, the refusal is mutual. [The design](../spares.md#a-snapshot-or-the-original-of-a-clone) has the options, and what is left as a limit.
- **Test:** `TestASnapshotGivesWayWhateverItsPairHasBeenThrough` and `TestTheOperatorCanOverruleAnySnapshot` (random histories), `TestASnapshotIsRebuiltWithAPeerThatWasResumedInMidRebuild`,
  `TestASnapshotIsRebuiltThoughBothDisksWereLostSince` (real processes), and the five seeds. One case of `TestASnapshotStopsNoSideThatHasGoneOn` had expected this refusal, and now expects the link.

A sixth seed, 700044608, was [E24](E24-the-judge-and-a-spares-tombstone.md).

## Why the rest is a limit
[A snapshot may pass for production](../../docs/limits.md#3-retries-rollbacks-and-uidvalidity) until `admit`. Take a backup of the pair, and a later moment of b's machine.

1. Both machines are lost. The operator restores the backup to two new ones, which link and serve. Then somebody boots a snapshot of b from that moment.
2. b is stopped at that moment, and a is away. A drill restores the backup to two spares, which link and serve the same commands. Then b starts.

In both, b meets the new a, and every byte and clock on the two is the same. In the first, b must stop serving, or it shows stale mail and its clients miss some (D14, B6).
In the second it must go on (B9), and must not take the drill's deletions (B1). So no rule is right in both. We keep B1 and B9, and tell the operator.
If one machine was rolled back instead, the two are a later snapshot that is booted after an earlier one, and an original that returns after its clone.
