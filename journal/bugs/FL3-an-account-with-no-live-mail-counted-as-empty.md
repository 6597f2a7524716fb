# FL3: an account with no live message counted as empty

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** a joining pair didn't claim it, and a move wiped its held mail with no `--discard`.
- **Cause:** two tests for "has mail" counted only live messages.
- **Fix:** `HasMail` is the only such test: see [one guard](../one-guard-before-destruction.md). `--discard` obeys a hold on either copy.
- **Cost:** a stray copy with only a folder or a script needs `--discard` too.
- **Test:** the tests marked `Bug FL3` (`merge`, `moves`).
