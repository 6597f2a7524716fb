# T9: a restored directory repeated a `--discard`, and dropped the live account

**Fixed.**

- **Found by:** whoever made [the attack on the fleet](../checks/attack-fleet.md).
- **Showed:** in a random story. The snapshot had a move that was about to use its `--discard`, and the old pair was restored from a backup too, so it had no mark of that move. The new pair dropped all that it had taken since.
- **Cause:** the operator's word was for what the new pair held then, and the record doesn't say when that was.
- **Fix:** it counts only while the directory's history reaches back to the record's last change, as for a freeze. A restore compacts that.
- **Cost:** a move that waits with an unused `--discard` for longer than etcd keeps its history, an hour, asks for it again. One more read at each change of such a move.
- **Test:** `TestARestoredDirectoryDoesNotRepeatADiscard` (`moves`).
- **Attack:** About 60 moves that needed `--discard` went on under faults. Every write of a moving account's record takes a lapsed one away first. The test fails without the fix.
