# Q5: cancelling a move left the accounts that it was taking along waiting for ever

**Fixed.**

- **Found by:** whoever ran [the check of the promises](../checks/after-the-second-fixes.md).
- **Showed:** in a fleet under faults (seed 611), `account move ann` took bob along, and `account move --cancel ann` ended only hers. His move then waited for her until the run gave up, two minutes later. No mail was lost or held up.
  It would have gone ahead, unasked, whenever she stopped sharing with him.
- **Cause:** each partner has a move of its own, which the command starts. It returned at the first that was cancelled.
- **Fix:** it first cancels the others that have not changed their owner, but for any that is to move `--alone`.
  A move needs no command, so after Ctrl-C each account must be cancelled by name. The log says which are waiting, and [grow.md](../../docs/runbook/grow.md) says so.
- **Cost:** none.
- **Test:** the tests marked `Bug Q5` (`moves`).
- **Attack:** a partner that was in its freeze was passed over, and if that freeze failed it waited for ever after all. The first repair waited for the freeze to end, and did so in silence, for good, if no server could end it. The command now cancels that move too, as `--cancel` would (`TestACancelReaches...`, `...Ends...`).
