# A4: `rebalance` and `pair drain` parted accounts that share folders

**Partly fixed.**

- **Found by:** an outside tester of the fix of A3, in a fleet with no faults.
- **Showed:** twelve accounts each share a folder with the next. `rebalance` moved some and left the rest, and exited with 0. `pair drain` spread them over two pairs. The shared folders left the users' lists. No mail was lost.
- **Cause:** a plan starts many moves at once, and gives up those that would leave a partner behind. An account goes once its own partners have been copied. So the far end of a chain had gone before the cancellations reached it.
- **Fix:** a move says that it is part of a plan (`planned`). Such a move waits for any partner on its pair, moving or not, and so is given up. `rebalance` then leaves the group, and `pair drain` moves it as `account move` does.
  If the command was interrupted, the next one gives up such moves first, and `account move` takes them over.
- **Cost:** a new field in the directory's record of a move. A server or clerk of an earlier release ignores or drops it, so upgrade before you rebalance or drain.
  `rebalance` no longer moves a group that happens to be wholly in its plan, and `pair drain` moves one group at a time.
- **Test:** `TestBugA4...` (`moves`).
- **Attack:** 18 runs with deliveries, Ctrl-C, kills and old servers parted no group.
- **Left:** `account move` during a `rebalance` can still part a chain, as on 90f9672. By reading, the plan gives up a move that the other command has taken over. It was found too late to try a cure.
  `TestBugA4AMoveBesideARebalance...` is expected to fail.
