# OY5: `restore account --alone` put private mail in a folder that the other side had shared

**Fixed.** Rank 2.

- **Found by:** an independent test of the operator's tools. 1.1.0 has it too.
- **Showed:** a user deleted the private `Staff`, and made a shared one on b while the sides were apart. A restore on a made `Staff` again, and the two merged.
- **Cause:** BH5's fix was only in `undelete`.
- **Fix:** a side that can't speak for its pair says which folders it has. Mail for any other goes to `NAME (recovered)`.
- **Cost:** the user renames that folder.
- **Test:** `TestASideThatIsAloneRestoresNoMailUnderANameThatItsPeerMayHaveShared`. `TestMailThatBothSidesRestoreWhileApartComesBackOnce` now expects that folder.
