# GK9: a quick change of keys locked a lost machine's mail in the stand-in

**Fixed.**

- **Found by:** an independent test of changes of keys, on real processes.
- **Showed:** the old key was dropped after 3 s, and no key opened the stream.
- **Cause:** the old key was left with the stand-in only at the next listing, up to 10 s later, and status did not say so.
- **Fix:** a side lists each stand-in within a second of a new key. Until that has succeeded, status says to keep the old one.
- **Left:** nobody reaches the folder beside the witness of a side that is down.
- **Test:** `TestAnOldKeyIsNeededOnlyForAsLongAsStatusSays`.
