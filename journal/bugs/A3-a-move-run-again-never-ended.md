# A3: `account move` that was run again never ended, or left partners waiting

**Fixed.**

- **Found by:** an independent check of the promises (D34), in a fleet with no faults. We found the second form, by reading.
- **Showed:** bob shares folders with ann and with cy. `account move ann` started her move and his, and was interrupted before cy's. Run again, it said that bob's mail was being copied, and waited for ever. So did `pair drain`.
  In a longer chain ann arrived by herself, and the second command exited with 0 while the others went on waiting. No mail was lost or held up.
- **Cause:** only a command starts a partner's move, and only if a move that it watches names that partner. Nothing led the second command to the moves that the first had begun.
- **Fix:** a move that is ready also names a partner that is itself waiting for one with no move, so the command watches that too. `pair drain` and `rebalance` then stop, and say to run `account move`.
  And a move that is taken along records for which account (`with`). That account's command watches those from its start, unless it has `--alone`.
- **Cost:** a new field in the directory's record of a move, and one read for each account that is moving when the command starts. A server or clerk of an earlier release drops the field: run the command for an account that is still waiting.
  A `pair drain` that was interrupted while it took partners along says to run it again, but then exits with 1 each time, and moves nothing (an independent check's find). Run `account move` for the account that it names, to the pair that it is on its way to, and then the drain.
- **Test:** the tests marked `Bug A3` (`moves`).
