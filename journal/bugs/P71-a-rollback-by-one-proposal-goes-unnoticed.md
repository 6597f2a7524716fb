# P71: a rollback by one proposal goes unnoticed

**Fixed** before [proposals](../proposals.md) were merged.

- **Showed:** a machine's snapshot from before an acknowledged delivery served clients, and then linked as if it had only crashed. Without proposals its peer refuses it until the operator admits it.
- **Cause:** a proposal leaves before its sync, so it can't tell the peer of that sync. A later frame did, but the answer could come first, and a cut then lost the frame.
- **Fix:** the peer echoes that frame from memory, and the answer waits for the echo as it does for the peer's disk.
- **Left:** the peer can forget what it has echoed, if it loses power before its next sync. It then returns the change, and nothing is lost.
- **Tests:** `TestAMachineThatGoesBackByItsLastSyncIsNoticed`, and `TestAMachineThatGoesBackAsItsPeerCrashesLosesNothing`.
