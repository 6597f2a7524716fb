# U5: a large DELETE went on emptying a folder that had been renamed

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after RENAME's OK the folder was emptied, and the DELETE said that there was none.
- **Cause:** the parts went by the folder's identity.
- **Fix:** each part, and the last step, checks in its own step that the name still means that folder.
- **Cost:** none. The parts before the RENAME stay deleted, as in any large change that fails.
- **Test:** the tests marked `Bug U5` (`stories`, `merge`).
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
