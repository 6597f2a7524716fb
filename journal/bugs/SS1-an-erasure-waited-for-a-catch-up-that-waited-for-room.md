# SS1: on a full pair, an erasure waited for a catch-up that waited for room

**Fixed.**

- **Found by:** an independent test on real processes.
- **Showed:** both disks filled while the sides were apart. After the link had returned, `account erase` freed nothing, and all mail stayed deferred.
- **Cause:** nothing was erased until every body of every account was on both disks.
- **Fix:** while either disk is full, it is enough that all records have crossed. Holds and stray mail show in those. It goes for `keep_removed` too. With room on both sides the wait is as before, as it costs nothing there.
- **Cost:** a question to the peer each second, while an erasure waits for a catch-up. A peer that runs 1.1.0 can't say that it is full.
- **Test:** `TestAnErasureDoesNotWaitForACatchUpThatWaitsForRoom`.
