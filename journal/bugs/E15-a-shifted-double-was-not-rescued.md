# E15: a double that had left its folder without a MOVE was not rescued

**Fixed.**

- **Found by:** the simulator.
- **Showed:** seed 860207585. Both sides took one delivery, and one ran a script. After a RENAME among twins, that side showed the two copies in two folders. Its user deleted one, and the peer's drop took the other.
- **Cause:** [E3](E3-drop-of-the-last-copy.md)'s rescue took two copies that no client had moved to be in one folder, where a side never shows both.
- **Fix:** it compares their folders too.
- **Cost:** in such a case a user who meant to delete the mail may see it again.
- **Test:** `TestADoubleThatARenameTookAwayIsKeptAsTheLastCopy` (`merge`). It replaces the seed, which had come to pass without the fix. Nobody else has attacked the fix.
