# MV3: a move that was undone dropped a delivery's other copy

**Fixed.**

- **Found by:** an independent attempt to break these rules, on real processes. It was in no release.
- **Showed:** both sides filed in Work and INBOX. A client moved one copy to Work and back, and its side's disk was lost. The copy in Work went.
- **Cause:** [K210's](K210-a-retry-that-two-scripts-filed-apart-stayed-twice.md) rule took each line of a stand-in's stream for the last, and didn't ask whether the mover had both copies. The judge had been given the same loose rule.
- **Fix:** a copy gives way only if this side alone has filed it, and only to the last move of one that the peer has filed itself. The judge demands the same.
- **Test:** `TestALodgedMoveThatWasTakenBackDropsNoCopy`, and two stories of `TestEachFolderThatAnAttemptChoseHasItsCopy`.
