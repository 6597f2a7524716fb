# K285: a late disk's RENAME was dropped if the account had moved away and back

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** a folder was renamed on a disk that was then mislaid. The account moved to another pair and back, and the disk turned up. Its mail came, but the folder kept its old name, and status said OK. A DELETE, a subscription and a script were dropped in the same way.
- **Cause:** a move stamps each folder, name and script anew, so that what an old disk of the target pair remembers can't win. That also beat the changes which the pair had never heard of.
- **Fix:** each such fact keeps the stamp that it had before the move (`mailbox.Brought`). A late disk's line that is news, and later than that, is made again (core/merge/brought.go). So a change on the other pair still wins if it is the later one.
- **Not chosen:** to let any unheard line win over a move's stamp. That needs no new field, but an old script would then replace one that the user wrote on the other pair.
- **Wrong guess:** that revocations need the rule too. They beat any grant that did not know of them, a move's included.
- **Cost:** up to 22 bytes for each folder, name and note of an account that has moved. Facts that 1.3.0 has moved have no such stamp, and keep the old rule.
- **Test:** `TestALateDisksChangesCountAfterAMoveAwayAndBack`.
