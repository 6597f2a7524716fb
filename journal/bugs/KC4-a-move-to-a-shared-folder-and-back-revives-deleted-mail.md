# KC4: a move to a shared folder and back revives deleted mail

**Open.** Rank 2. Found by an independent test of the core.

- **Promise:** B7, D11, and promise 4: "Moves that end in the folder where they began don't count."
- **Shows:** the sides are apart. On a, a user moves a message from INBOX to a shared folder, and undoes that. On b it is expunged. After the meeting both sides have it in INBOX. By way of a folder of the user's own, it stays deleted.
- **Cause:** CO5's fix follows one identity. `HandOff` in internal/core/merge/handoff.go buries the message, and `Take` brings it back under another. The peer's tombstone then meets only ours, and takes nothing.
- **1.1.0:** yes.
- **Idea:** the returned message has its first identity in `Former`, and regains its UIDL. Let a user's deletion that meets a `HandedOff` tombstone take that message, if it is in the folder that it left and the peer had stored neither move.
