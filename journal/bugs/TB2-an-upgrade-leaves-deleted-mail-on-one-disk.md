# TB2: an upgrade left deleted mail on one disk, and status said OK

**Fixed.** Rank 2.

- **Found by:** an independent test of de5b2999.
- **Showed:** Mail came and was deleted on a while b was stopped for its upgrade. After both upgrades and a new disk for a, `undelete` brought back nothing.
- **Cause:** 1.1.0 lists no bin that is behind, and its tombstones tell of none.
- **Fix:** A disk with bins that 1.1.0 has written, or that has been linked to it, offers them all on its first link with protocol 14. Both sides list those, and the pair isn't safe until they are copied.
- **Weighed:** To list the bin at each tombstone with no `Deletion`. That misses what a side lost while it ran 1.1.0 itself.
- **Cost:** Each side reads the other's bins once after the upgrade, and status says OK only afterwards. A disk that goes back to 1.1.0 and returns doesn't offer its own again.
- **Test:** `TestAnUpgradeCopiesTheDeletedMailThatNobodyHasListed`.
