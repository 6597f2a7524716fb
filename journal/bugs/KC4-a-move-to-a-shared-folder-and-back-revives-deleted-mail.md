# KC4: a move to a shared folder and back revives deleted mail

**Open.** Rank 2. Found by an independent test of the core.

- **Promise:** B7, D11, and promise 4: "Moves that end in the folder where they began don't count."
- **Shows:** the sides are apart. On a, a user moves a message from INBOX to a shared folder, and undoes that. On b it is expunged. After the meeting both sides have it in INBOX. By way of a folder of the user's own, it stays deleted.
- **Cause:** CO5's fix follows one identity. `HandOff` in internal/core/merge/handoff.go buries the message, and `Take` brings it back under another. The peer's tombstone then meets only ours, and takes nothing.
- **1.1.0:** yes.
- **Tried:** [a patch](KC4-deleting-the-returned-copy.patch) lets the peer's deletion take the returned message, which names its first identity in `Former`, if that is in the folder that it left. The script then holds.
- **Why it failed:** it loses mail, as the patch's test shows. The accounts cross separately, so a short link can leave b listing both the original and the shared copy, as in [LK1](LK1-one-move-on-both-sides-makes-two-copies.md).
  A user on b deletes the spare, while one on a moves the shared copy back. No copy is left. If b's confirmation was lost with the link, a has the same records as in this bug, so no condition on a can tell the two apart.
- **Next:** the deleting side would have to say, in the tombstone, that no other account had a copy. The rules see one account at a time, so that needs a new mechanism.
