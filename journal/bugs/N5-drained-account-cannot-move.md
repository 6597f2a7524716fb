# N5: an empty account with 400,000 recent deletions could not be moved

**Fixed.** The aliases that are listed under this id are another matter.

- **Found by:** the review of 101206c.
- **Showed:** the freeze never fitted in its 1.5 s.
- **Cause:** every pass, the frozen one too, carried all deleted deliveries of the retry window.
- **Fix:** a pass carries only those that no earlier pass of that attempt has.
- **Cost:** the driver remembers some 40 bytes for each, while it copies.
- **Test:** `TestAPassCarriesOnlyTheDeletionsSinceTheLast` (`merge`).
- **Attack:** the frozen pass still read every record of the account. The old pair now notes which messages change while it copies, and passes after the first read only those
  (`TestAFrozenPassReads...` in `merge`, `TestAMoveHears...` in `test/stories`). With real processes, an account with 400,000 deletions moved in 16 s, and was frozen for 29 ms.
