# RP4: a link that was reset now and then never carried a backlog of large messages

**Partly fixed.** Found by an independent test of replication.

- **Showed:** six messages of 24 MB needed 4 s each, and the link was reset every 6 s. After 75 s none had crossed.
- **Cause:** up to eight took turns, and what has crossed of a body is lost with the link.
- **Fix:** a backlog's bodies of over 2 MiB cross one after another.
- **Cost:** each uses one connection, which may be slower on a long path. That was not measured.
- **Left:** a body that takes longer than any link lasts still never crosses, and up to 16 smaller ones still take turns. Resuming from an offset needs a new frame, and was not built.
- **Test:** `TestABacklogsLargeBodiesCrossOneAfterAnother` (`bodysync`).
