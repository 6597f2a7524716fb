# RX2: shielding restored mail from a guest revives it, doubles it, or undoes a move

**Fixed.** Found by an independent reading of [FF5](FF5-alone-mail-returns-to-a-folder-that-the-peer-has-shared.md)'s fix. No release had it.

- **Showed:** mail is restored with `--alone` to a folder that the peer has shared. If the peer had the original, both stayed. If the user deleted or filed the restored copy as it crossed, it was in `NAME (recovered)` afterwards.
- **Cause:** the move to that folder was recorded as a client's. Such a move rescues from a deletion, beats an earlier move, and makes a restored copy its user's own.
- **Fix:** it is a shift, as when twins are merged, which does none of those.
- **Tests:** `TestShieldingGivesWayToWhatTheUserHasDoneSince`, `TestShieldedMailIsStillTheDoubleOfItsOriginal`.
