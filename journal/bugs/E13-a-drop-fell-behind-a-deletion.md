# E13: a deleted message came back as the last copy of a double

**Fixed.**

- **Found by:** the simulator.
- **Showed:** seed 810020890. A side dropped a double that its user had copied to another folder. The user deleted the copy that was kept, and copied the other again. The peer then brought the double back.
- **Cause:** a copy of a copy logs its originals' deletions again, so the drop crossed behind the user's deletion. To the peer that looked like [E3](E3-drop-of-the-last-copy.md)'s race.
- **Fix:** when a drop is logged again, so is that side's later deletion of the copy that was kept.
- **Cost:** one more line in the log.
- **Test:** `TestADropThatIsLoggedAgainBringsNoDoubleBack` (`merge`). It replaces the seed, which had come to pass without the fix.
