# RA2: mail to an old disk repeats a quota warning

**Fixed.** Found by an independent test of AC17's fix. No release had it.

- **Showed:** four users are at 85%, and have been warned. A side starts from an earlier backup, and takes a message for each before it meets its peer. Three were warned again.
- **Cause:** that side had no memo of the level, and so wrote a first one, from the little mail that it had. That was the later, and replaced the peer's.
- **Fix:** the first level has a memo of its own, which counts only while there is no other.
- **Weighed:** to write none for an account that is being rebuilt. A machine that has gone back whole doesn't know that it is old.
- **Left:** an account that was past a level before any memo was kept has only first levels, so there an old disk can still bring one more warning.
- **Test:** `TestMailThatPassesALevelTogetherWithThePeersIsWarnedOf`.
