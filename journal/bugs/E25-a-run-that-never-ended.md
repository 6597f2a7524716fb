# E25: after half a meeting, a spare could pass for the peer's present disk

**Fixed.**

- **Found by:** the random histories that came with [E23](E23-a-snapshot-refuses-its-peer.md), once they had meetings that only one side stores: 7 of 8,138. Not run on real processes.
- **Showed:** side a was rebuilt, and only b stored its first meeting. Much later, in that same run of a's, a drill filled a spare from a clone of b. The real b, once restarted, linked with that spare, whose deletions then count.
- **Cause:** the second meeting took a's present run for a lost disk's. As that run went on, it recorded its end as infinite, for good. So any disk that was later rebuilt from a copy of b seemed to have all of that run.
- **Fix:** a run that goes on is left out of `Gaps.Ends`. It gets its true end when its disk is lost.
- **Left:** 50b7ed17 records such ends too, and they stay. An upgrade restarts both sides, so none is then of the peer's present run.
- **Test:** `TestASpareIsRefusedThoughThePeersRebuildBeganWithHalfAMeeting`, `TestAUsedSpareIsRefusedWhateverItsDrillHasBeenThrough`.
