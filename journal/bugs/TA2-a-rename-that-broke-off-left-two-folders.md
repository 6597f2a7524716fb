# TA2: a large RENAME that broke off left its mail in two folders

**Fixed.** Found by an independent reading of CY7's fix, which was never released.

- **Showed:** A folder of 2,048 messages is made while the sides are apart, and renamed. The power fails after the first sync. Each name then has 1,024, for good. In 1.2.0 a RENAME does all or nothing.
- **By reading:** The client's retry gets `ALREADYEXISTS`. Another client's command, or a guest's loss of a right, can stop it half way too. And a right that is then revoked on the old name stays on the new one.
- **Cause:** To save memory the mail moved in parts, and only the client's session knew that more were due.
- **Fix:** That was taken out, so [CY7](CY7-renaming-a-new-folder-apart-takes-memory-for-all-its-mail.md) is open again.
- **What parts would need:** A stored intent that any step finishes, as a large COPY has. Until then the new folder must be hidden, and both names closed to other changes. It is a new rule, for the simulator first.
- **Test:** `TestARenameThatBreaksOffHasDoneAllOrNothing`.
