# OP11: the steps for two people's mail ran on the wrong side

**Fixed,** with OP10.

- **Found by:** following the runbook to the letter.
- **Showed:** `export` on the new machine gave the first owner's mail, and `--purge` destroyed mail that was in no export.
- **Cause:** the name's key came from one side, and the command went to the other, where that key was somebody else's.
- **Fix:** while the sides are not linked, both come from the side on which the command is run.
  Each call also carries the name with its key, and a server that knows the name as another's refuses. That covers a side that stops between the two requests.
- **Tests:** `TestWhileTheSidesAreApartACommandActsWhereItIsRun`, `TestAServerRefusesAKeyThatItKnowsAsAnotherOwners`.
