# OY2: `restore account` from off-site revived mail that was purged or deleted before `--at`

**Fixed.** Rank 2.

- **Found by:** an independent test of the operator's tools. 1.1.0 has it too.
- **Showed:** b died with one unsent message. All that was deleted on a afterwards came back with a restore to a later time.
- **Cause:** the command added each message of the older side's point whose bytes the later one lacked.
- **Fix:** it leaves out those for which the later point has a tombstone. It keeps one that was given up as unreadable, or was moved unknown to the deletion and not purged.
- **Left:** a deletion that both sides had forgotten by the later point, as in [BK1](BK1-an-older-copy-revived-deleted-mail.md).
- **Cost:** none.
- **Test:** `TestALostSidesCopyRevivesNothingThatItsPeerHasDeleted`.
