# RQ4: when the moving side's disk was lost, mail that it had moved and moved back returned

**Fixed.**

- **Found by:** an independent comparison of runs with a lost disk and without, on real processes.
- **Showed:** apart, a expunged a message. Side b moved it to Later and back, and lost its data folder. It came back in INBOX.
- **Cause:** the first lodged move made the rescued copy, and later ones only carried that along.
- **Fix:** each later word is judged anew, and takes the copy back if no client has moved it. The reader also looks ahead, so that it shows no such copy. See [the one function](../one-rule-for-moves.md).
- **Left:** it looks ahead only within one stream, and 16 MB of lines. Beyond that the copy can be seen for a moment, and a deleted folder that it was in comes back empty.
- **Test:** `TestAMoveSavesAMessageByWhatTheClientsDidAlone`, and `TestAStreamShowsNoMailThatItGoesOnToTakeBack`.
