# RC10: after a move, `undelete` brought filed mail back twice

**Fixed.**

- **Found by:** a check of clients' records under load.
- **Showed:** a message that had been filed by COPY and EXPUNGE returned to both folders.
- **Cause:** a move gave each message a new time of arrival, by which `undelete` pairs a copy with its original.
- **Fix:** the parcel carries the first one, which only the bin uses.
- **Cost:** one stamp for each message of an account that has moved.
- **Test:** `TestDeletedMailKeepsWhenItFirstCameThroughMoves`.
- **Left:** by reading, an original that is marked `\Deleted` before the move, and expunged after it, loses the time of its mark, and still returns beside a copy outside Trash.
