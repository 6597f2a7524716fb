# CO7: a COPY by sequence numbers said OK without mail that was expunged meanwhile

**Fixed.** Found by an independent test of the core.

- **Showed:** `COPY 1:30000` made 29,700 copies, as another session expunged the rest while it was staged.
- **Cause:** the session checked once, in a step of its own, that all were there. The steps that copy then went by UID, and passed over any that had left. A small COPY and a MOVE had the same gap.
- **Fix:** the wish goes with each call (`backend.NeedingAll`) to `chooseAll`, which every COPY and MOVE passes in the step that takes the mail. The answer is `NO [EXPUNGEISSUED]`.
- **Cost:** a large MOVE by sequence numbers now stops at the part that lacks a message.
- **Test:** `TestACopyBySequenceNumbersRefusesIfAMessageGoesMeanwhile` (`imap`).
