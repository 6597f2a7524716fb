# PR1: a moment of 404s made the follower prune what its history needed

**Fixed.**

- **Found by:** an independent test of the off-site copy behind a proxy.
- **Showed:** a proxy answered 404 between the follower's listing and its deletions. An erased account's mail could then not be restored from ten seconds back.
- **Cause:** a point that couldn't be read counted as damaged, and a damaged point as needing nothing.
- **Fix:** while any point that is kept is missing or unreadable, a tidying removes nothing. And `wary`, through which the follower, the check and both restores read, calls an object missing only if a fresh listing has others but not it.
- **Cost:** one lost point stops all pruning until it has aged out, up to one and a half times `--keep`. Only the follower's log says so.
- **Test:** `TestNoOutageHasPruningTakeWhatTheHistoryNeeds` fails, hides or garbles each call of a tidying in turn.
