# T7: after a restore of the directory, an account's latest mail could lie unseen on another pair

**Fixed.**

- **Found by:** whoever made [the attack on the fleet](../checks/attack-fleet.md).
- **Showed:** the directory and the old pair were both restored to before a move. That pair served what its backup had, and the new one kept all later mail, where no client saw it. No status said so.
  The same went for an account that the snapshot lacked, whether or not it was added again on another pair.
- **Cause:** only the old pair looked out for a move that the directory had forgotten.
- **Fix:** a side notes each key that leaves its share while its pair is the owner. Unless that was a removal, or the copy is sealed or vacated, status names it for as long as it has mail.
- **Cost:** format: one more entry in `<witness>.share` for each such key. A side that has lost that file can't tell, and its peer does. No mail was destroyed before either, as a move back asks for `--discard`.
- **Test:** `TestAPairNamesAnAccountThatARestoredDirectoryHasTakenFromIt` (`moves`). Without the note in the share it fails, as neither side warns.
- **Attack:** 1,800 moves among three pairs, with double cancels and sides that were down or on earlier builds, left no false warning.
