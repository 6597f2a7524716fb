# GX2: a COPY that a full disk refused let the STORE and EXPUNGE behind it take the mail

**Fixed.**

- **Found by:** an independent test of [LX7](LX7-copies-took-a-full-pairs-reserves.md)'s fix, on real processes with a raw client. It was never released.
- **Showed:** with 45 MiB left of 600 MB, `COPY`, `STORE \Deleted` and `UID EXPUNGE` were sent in one go. The COPY got NO and the others OK, so the mail was in no folder.
- **Cause:** [the ration](../rationing-the-reserve.md) refuses a COPY while it admits deletions. The session guarded an EXPUNGE only behind a COPY that had found mail missing.
- **Fix:** after a COPY or MOVE that finds the disk full, the session marks nothing `\Deleted` and expunges nothing in that folder until it has answered all that the client has sent.
  To refuse only one EXPUNGE would leave the marks for the next. To refuse a client that has waited for the NO would keep it from making room.
- **Cost:** a deletion of other mail in the same pipeline gets `NO [UNAVAILABLE]` too, and must be sent again. That departs from answering each pipelined command as it would be alone.
- **Left:** [OG5](OG5-three-writes-deleted-behind-a-refused-copy.md).
- **Test:** `TestNothingIsDeletedBehindACopyThatFoundNoRoom`.
