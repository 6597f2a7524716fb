# GV2: `verify` said "both copies are whole" beside an unread stand-in

**Fixed.** By a69821f3, with [LG10](LG10-loss-acknowledge-destroyed-what-a-stand-in-had.md).

- **Found by:** an independent test of the guard for unread changes.
- **Showed:** an acknowledged message was on neither disk, and `verify` and `loss` exited with 0.
- **Cause:** neither asked whether a stand-in was unread.
- **Fix:** both ask [the guard](../unread-changes.md).
- **Test:** `TestNobodyRetiresOrGivesMailUpWhileAStandInIsUnread`.
