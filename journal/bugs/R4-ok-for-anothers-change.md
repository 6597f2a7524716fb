# R4: OK for a change that the peer knew nothing of

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** two sessions made the same change within a round trip. The second got its OK at once, and the peer still showed the old state.
- **Cause:** the second change did nothing, so the look that follows it waited for nothing.
- **Fix:** a change that does nothing waits as if it had made all of this side's changes that the peer has yet to store.
- **Cost:** such a command may wait one round trip, or for a notice's receipt.
- **Test:** the tests marked `Bug R4`.
- **Attack:** a refusal had the same fault. After `NO [ALREADYEXISTS]` for a folder that another session had just made, the peer did not list it. A refusal now waits in the same way (`TestARefusal...`).
