# ST9: a full side refused a MOVE to Trash if it lacked one of the bodies

**Partly fixed.**

- **You see:** A MOVE to Trash gets `NO [UNAVAILABLE]` on a full side.
- **When:** It lacks those bodies, and has used its reserve.
- **What to do:** Use the other side, and [make room](../../docs/runbook/full-disk.md).
- **Found by:** an independent test of storage.
- **Showed:** a full side listed one message that only its peer had room for. `MOVE 1:* Trash` got `NO [UNAVAILABLE]`, so most clients could delete nothing there.
- **Cause:** COPY, MOVE and a RENAME of INBOX first fetch the bodies, and a full side took none.
- **Fix:** for those commands the bodies may take half of the reserve, or pass `disk_budget` by a quarter, up to 256 MiB. A command that needs more takes nothing.
- **Rejected:** moving without the body. A move wins over a deletion that it crosses, and the mover then needs its own copy. It would also not help the clients that delete by COPY.
- **Cost:** `disk_budget` can be passed by that much.
- **Test:** `TestAFullSideMovesToTrashWhatItHadNoRoomFor`.
- **Left:** once that room is taken, such a command is refused as before. The peer does it, and so do STORE and EXPUNGE here. A move to another account gets no reserve.
- **Tried for what is left:** we let a MOVE to Trash go without its bodies. The script then held. But in a story where the peer expunges that message at the same moment, and the link is cut, the move got OK and the message was lost on both sides, with no disk lost.
  That was with `keep_deleted = 0`. With deleted mail kept it survived; but a peer that is full too drops such a body, and the mover can't know what the peer will do. A refusal is better than that loss, so it was not kept.
