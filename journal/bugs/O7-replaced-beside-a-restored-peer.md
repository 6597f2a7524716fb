# O7: a replaced machine took the link from a restored peer, and deleted mail came back

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a deleted draft was back, and UIDVALIDITY changed again.
- **Cause:** a side would not call a machine replaced that had met a later disk than its own, so both salvaged. A salvage pinned only deliveries.
- **Fix:** a machine from before a gap, on a side that now has another, is replaced. It is late, and so hands over the mail since the backup too. A salvage pins every message, and those tombstones go with an account that moves. See [O1](O1-source-lost-in-a-rebuild.md).
- **Cost:** a tombstone for good for each message that crossed a gap and is deleted later.
- **Test:** `TestAMachineThatWasReplacedBesideARestoredPeerBringsNoDeletedMailBack`, `gap_test.go` (`stories`), and the simulator.
- **Attack:** read, and its tests repeated: nothing found.
