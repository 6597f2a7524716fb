# A4: `rebalance` and `pair drain` parted accounts that share folders

**Fixed.**

- **Found by:** an independent check of the fix of A3, in a fleet with no faults.
- **Showed:** twelve accounts each share a folder with the next. `rebalance` moved some and left the rest, and exited with 0. `pair drain` spread them over two pairs. The shared folders left the users' lists. No mail was lost.
- **Cause:** a plan starts many moves at once, and gives up those that would leave a partner behind. An account goes once its own partners have been copied. So the far end of a chain had gone before the cancellations reached it.
- **Fix:** a move says that it is part of a plan (`planned`). Such a move waits for any partner on its pair, moving or not, and so is given up. `rebalance` then leaves the group, and `pair drain` moves it as `account move` does.
  If the command was interrupted, the next one gives up such moves first, and `account move` takes them over.
- **Cost:** a new field in the directory's record of a move.
  `rebalance` no longer moves a group that happens to be wholly in its plan, and `pair drain` moves one group at a time.
- **Test:** the tests marked `Bug A4` (`moves`).
- **Attack:** 18 runs with deliveries, Ctrl-C, kills and old servers parted no group.
- **Two commands at once:** `account move` during a `rebalance` still parted a chain, as the plan gave up a move that the other command had taken over.
  Now a plan cancels only a move that is still `planned`, in the same transaction. And the commands take a lock in etcd: a plan alone, and `account move` shared.
  A plain mutex would have made named moves queue behind one that waits, and blocked the repeat with `--discard` that such a move asks for.
  The lock lapses 10 s after its command has died or lost etcd, so the transaction is what keeps a move from being cancelled.
