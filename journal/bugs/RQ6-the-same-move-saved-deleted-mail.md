# RQ6: a move that both sides had made saved deleted mail after a lost disk

**Fixed.**

- **Found by:** an independent comparison of runs with a lost disk and without, on real processes.
- **Showed:** apart, b moved a message to Later and to Bin, and expunged it. Side a moved it to Later, and b lost its data folder. It came back in Later.
- **Cause:** `movedAlike` read what the mover knew from the merged fact, which had b's lodged moves by then.
- **Fix:** a move keeps what its side had followed when it was made. See [the one function](../one-rule-for-moves.md).
- **Test:** `TestAMoveSavesAMessageByWhatTheClientsDidAlone`.
