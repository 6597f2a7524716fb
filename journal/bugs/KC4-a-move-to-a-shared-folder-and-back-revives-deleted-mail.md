# KC4: a move to a shared folder and back revives deleted mail

**Partly fixed.** Found by an independent test of the core. The fix holds once both sides have 1.3.0.

- **You see:** A deleted message is back in its folder.
- **When:** The other side moved it to a shared folder and back while apart, and the sides linked briefly between that and the deletion.
- **What to do:** Delete it again.
- **Promise:** B7, D11, and promise 4: "Moves that end in the folder where they began don't count."
- **Shows:** the sides are apart. On a, a user moves a message from INBOX to a shared folder, and undoes that. On b it is expunged. After the meeting both sides have it in INBOX. By way of a folder of the user's own, it stays deleted.
- **Cause:** CO5's fix follows one identity. `HandOff` in internal/core/merge/handoff.go buries the message, and `Take` brings it back under another. The peer's tombstone then meets only ours, and takes nothing.
- **1.1.0:** yes.
- **Tried:** the peer's deletion takes the returned message, if that is in the folder that it left. That loses mail. The accounts cross separately, so a short link can leave b listing both the original and the shared copy,
  as in [LK1](LK1-one-move-on-both-sides-makes-two-copies.md). A user on b deletes the spare, while one on a moves the shared copy back.
- **Fix:** it takes it only if [the sides had no link](../crossed-moves.md#to-another-account-and-back) between the move and the deletion. Otherwise the message is kept.
- **Left:** a link in between that carried neither account. The deleting side has then shown no second copy, so promise 4 is broken. The cure that is not built has that side compare when it stored the shared copy with when it deleted.
- **Test:** `facts-other-accounts.txt`, and the simulator's `thereAndBack`. `TestAMoveThereAndBackSavesNothingThoughTheSidesMetBriefly` is expected to fail.
