# B3: a change to `$` said OK, and passed over promoted or hidden mail

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** `UID SEARCH RETURN (SAVE)` found a message under its old UID, and told of the promotion in the same answer. `UID MOVE $` then said OK and moved nothing. So did STORE, COPY and UID EXPUNGE.
- **Cause:** the fixes of U4 and I5 look only at the UIDs that a command spells out.
- **Fix:** `$` spells out all that the search found, so such a command gets `NO [EXPUNGEISSUED]`. Hidden mail that is marked `\Deleted` is still expunged or undeleted by it.
- **Cost:** the client must search again. A lookup for each saved UID that has gone.
- **Test:** the tests marked `Bug B3` (`stories`).
- **Attack:** the model of two sessions, which uses `$`, with one that hears of things later still and a disk that fills. Nothing broke.
