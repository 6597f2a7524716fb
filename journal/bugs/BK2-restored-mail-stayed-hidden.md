# BK2: `restore account --alone` restored mail that stayed hidden

**Fixed.** Found by an independent test of backups.

- **Showed:** a side died while bodies were crossing, and a client opened the folder on its peer. The restore said that 25 messages were back. None showed until a new peer had linked.
- **Cause:** a message that has given up its UID gets no other while the side is apart, and only a retry made an exception.
- **Fix:** `Supplied` makes the same one for every message that uses a restored body (`Regained`).
- **Cost:** if the dead side returns after all, the join may replace those UIDs.
- **Test:** `TestALoneSideShowsHiddenMailWhoseBodyIsRestored` (`stories/damage`).
