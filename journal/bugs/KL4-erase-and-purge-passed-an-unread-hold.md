# KL4: `account erase` and `--purge` passed a legal hold that lay in a stand-in

**Fixed.**

- **Found by:** a review of the design, shown on real processes.
- **Showed:** both exited with 0, linked or after `declare-gone`.
- **Cause:** `SpeaksForPair` knew only of the peer.
- **Fix:** both ask [the guard](../unread-changes.md), and so does `quarantine discard`. It is not in `SpeaksForPair`, as a fleet could then set no hold.
- **Test:** `TestNothingExpiresOrIsErasedWhileItsHoldLiesUnread`, and `TestWhatCannotBeTakenBackAsksTheGuard` for each caller.
