# E3: a double was dropped for a copy that the peer's user was deleting, and both went

**Fixed.**

- **Found by:** reading.
- **Showed:** by reading [K5](K5-copies-by-rank.md)'s rule, and then in the simulator's new act. One side has both copies of a delivery, and drops one. The other hasn't heard of that, and shows both,
  as its client has moved one or renamed a twin. The user deletes the one that was kept. The two deletions cross, and the mail is gone.
- **Cause:** a drop crossed as a plain deletion, though it is right only while the other copy stays.
- **Fix:** the drop names the copy that it was made for. A side that gets it, and has deleted that copy, rescues the double under a new UID.
  Also, a drop that a replaced machine's mail caused crossed ahead of that mail. It now crosses behind it.
- **Cost:** 16 bytes in a drop's tombstone (tag 47). A user who deleted a twin's copy before the other showed up may see the mail again, as when the deletion crosses before the merge.
- **Test:** the tests marked `Bug E3` (`merge`), and the simulator's act `doubles` with the mutation "no drop of the last copy".
- **Attack:** a double stays while the other copy has no body. Once that was repaired both were shown, and deleting it dropped the double too. Such a double is now marked, and never dropped. No mail was lost in 60,000 random histories of a double, with moves, renames and long waits.
