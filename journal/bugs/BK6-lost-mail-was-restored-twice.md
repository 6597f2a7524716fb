# BK6: `restore account` from off-site brought hidden mail back twice

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** six messages that were lost on both disks came back twice, from a time at which a side was down.
- **Cause:** hidden messages are listed by their folder's id, and the joined copies had two folders of that id. The other side's hidden mail was left out.
- **Fix:** each side's hidden messages go into its folders before the two are joined.
- **Cost:** none.
- **Test:** `TestTwoSidesCopiesGiveEachMessageOnce`.
