# EL8: a `\Deleted` that was set and cleared turned round who wins, a move or a deletion

**Fixed.**

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** apart, a moved a message to Work. Side b marked it, cleared the mark, and deleted it by way of Trash. It ended in no folder. Without the two STOREs it was kept.
- **Cause:** after the cleared mark, b's lines crossed whole. Its move won over a's, which was then forgotten when the tombstone came.
- **Fix:** a fact keeps a move that another has won over, in `Rivals`. See [the one function](../one-rule-for-moves.md).
- **Cost:** some 50 bytes in the record of a message that both sides have moved at once.
- **Test:** `TestAMoveSavesAMessageByWhatTheClientsDidAlone`.
