# limit3: a machine that was rolled back, or a copy that was resumed, used a UID again

**Fixed,** for a machine that starts again, with a right clock.

- **Found by:** a check of the stated limits against the promises.
- **Showed:** with its peer out of reach, such a side gave new mail a UID that clients knew as another message's.
- **Cause:** nothing on that machine tells it from one that was only restarted. And `resume` jumped only for a disk that knew itself to be old.
- **Fix:** from a start until its first meeting, a side numbers new mail from above the agreed UIDs, by the time since it last heard its peer (`SkipUnheard`). `resume` now also declares the peer gone, which jumps.
- **Wrong turn:** a skip at every start, added up. Two short stops then went further than one long one, so a rollback fell below UIDs that clients had seen. And ten rolling restarts gave ten messages UIDs up to 73,738.
- **Left:** a snapshot with its memory is in the very state of its original, and so gives the same UID. A clock that has gone back skips too few. And see [DR1](DR1-a-rollback-in-an-outage-reuses-a-uid.md).
- **Cost:** a side that starts without its peer leaves a gap of 2,048 UIDs a second at first, and 4 million at most, in folders whose new mail a client sees.
- **It caused** [TB1](TB1-a-skip-outruns-a-replaced-machines-jump.md): a replaced machine that returns knows nothing of those gaps. Part of that is left. The skip stays, as that part takes three lost machines, and this bug took one rollback in an outage.
- **Tests:** `TestASnapshotThatServesAloneUsesNoUIDAgain`, `TestAResumedCopyJumpsThoughItHasEveryAccount`.
