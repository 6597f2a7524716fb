# K72: another pair's follower pruned the history

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** a follower that was given the wrong target copied nothing, but pruned it to its own `--keep`. On a bucket it would also have stopped the right follower.
- **Cause:** only a round compared the pairs. Tidying began at once.
- **Fix:** a follower asks the sides who they are before it leaves its note, and refuses another pair's target. It prunes nothing until a side has answered as the right pair. It still renews the locks.
- **Left:** if it can reach neither of its own sides, it still stops the right follower, which systemd starts again.
- **Test:** `TestAnotherPairsFollowerLeavesTheHistoryAlone`.
