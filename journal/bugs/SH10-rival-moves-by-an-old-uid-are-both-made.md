# SH10: on a linked pair, rival moves were both made if one named the message by its UID from before a promotion

**Fixed.**

- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Showed:** the message was in a shared folder, and in another too.
- **Cause:** claims were compared by the UIDs that the clients gave.
- **Fix:** both a claim and a question about one add each message's present UID. Nothing on the link changes.
- **Test:** `TestRivalMovesByAnOldUIDAndANewOneLeaveOneMessage`.
