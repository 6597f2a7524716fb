# RP4: a link that was reset now and then never carried a backlog of large messages

**Fixed.** Found by an independent test of replication.

- **Showed:** six messages of 24 MB needed 4 s each, and the link was reset every 6 s. After 75 s none had crossed.
- **Cause:** up to eight took turns, and what has crossed of a body is lost with the link.
- **Fix:** a backlog's bodies of over 2 MiB cross one after another. The receiver keeps what it has of any long body for a minute, and its next request gives that part's length and hash.
  The sender goes on from there if its record begins with the same bytes. 1.1.0 ignores that, and starts again, as does a receiver that restarts.
- **Cost:** each uses one connection, which may be slower on a long path. That was not measured. Parts are hashed as they arrive.
- **Test:** `TestABacklogsLargeBodiesCrossOneAfterAnother`, `TestABodyCrossesThoughNoLinkOutlivesIt` (`bodysync`).
