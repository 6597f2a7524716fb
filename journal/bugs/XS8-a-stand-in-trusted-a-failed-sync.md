# XS8: a restarted stand-in vouched for what a failed sync had left in the page cache

**Fixed.**

- **Found by:** an independent test with a failing ext4 disk.
- **Showed:** 12 of 15 messages were lost with their machine, ten of them lodged after the repair.
- **Cause:** Linux marks such pages clean. So the start could read them, and its own sync wrote nothing.
- **Fix:** a start writes again all that lies past the last mark of a sync.
- **Test:** `TestAStartWritesAgainWhatIsNotKnownToBeSynced`.
