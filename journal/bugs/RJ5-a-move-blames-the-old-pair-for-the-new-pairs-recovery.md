# RJ5: a move blamed the old pair for the new pair's recovery

**Fixed.** Found by an independent test of the record under load.

- **Showed:** the old pair had once recovered from damaged metadata, and the new one did so just after the hand-over. The move never ended, and said that the old pair had mail which the new one lacked.
- **Cause:** the old pair drops its copy only if both have the same stamp for the last mail from a late disk. The new pair's own overwrote the one that it had copied.
- **Fix:** a move also keeps that stamp with the copy's seal, where no late disk changes it. Either may match.
- **Not chosen:** accepting any later stamp, which would drop mail that has turned up on the old pair since (L5).
- **Cost:** one more field, in such accounts only. A new pair with 1.1.0 doesn't keep it, and the move then waits as before.
- **Test:** `TestTheNewPairsOwnLateDiskCastsNoDoubtOnWhatWasCopied`.
