# E24: the simulator's judge did not know that a spare's mail is pinned

**Fixed**, in the judge. The server was right.

- **Found by:** the simulator, seed 700044608, which ended with one tombstone that was not pruned.
- **Showed:** a client appended a message to a snapshot that was serving alone. The snapshot was admitted, and the message was later deleted.
- **Cause:** `Adopt` pins all that a spare hands over. A hand-over that breaks off begins again, and only the tombstone then keeps deleted mail from coming back.
  The judge excused such a pin only on a delivery, or after a gap.
- **Fix:** the simulator notes which messages were adopted, and the judge allows a pinned tombstone for just those.
- **Test:** `TestTheJudgeAllowsTheTombstoneOfASparesMail`. `spares.txt` has the same story without a seed.
