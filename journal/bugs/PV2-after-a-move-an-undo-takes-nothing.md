# PV2: after an account's move, `--undo` takes nothing, and exits with 0

**Fixed.**

- **Found by:** an independent check of OT2's fix, on real processes.
- **Showed:** "0 restored messages taken back", and the restored mail stayed. That breaks D32 and D63.
- **Cause:** a move gives each message new stamps, which no record of a restore names.
- **Fix:** such a message is known by the stamp with which it first arrived, which a move carries.
- **Test:** `TestARestoreIsTakenBackAfterItsAccountHasMoved`.
