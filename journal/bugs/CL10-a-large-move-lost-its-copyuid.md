# CL10: a large UID MOVE gave no COPYUID if another session had expunged one of its parts

**Fixed.**

- **Found by:** an independent test of IMAP clients.
- **Showed:** 384 of 385 messages were moved, with OK and no COPYUID.
- **Cause:** a part that had nothing left to move looked like one whose numbers are missing.
- **Fix:** `backend.Placed` says which it is, also for a MOVE between accounts. It costs nothing.
- **Test:** `TestALargeMoveSaysWhereItsMailWentThoughAPartWasExpunged`.
