# A2: a move that a late disk held up blamed the directory, and named no way on

**Fixed.**

- **Found by:** whoever made [the attack on late disks](../checks/attack-late-disks.md).
- **Showed:** an account was moving back to a pair whose replaced machine booted just then, and handed over a message. The move rightly waited, but said only that the new pair
  "may hold the only copy", and to see what to do about a restored directory. That advice is `--assume`, which here would have served a copy that was not complete. Nothing was lost.
- **Cause:** late mail was told from a client's changes only on the old pair.
- **Fix:** the new pair says that a late disk has brought mail, and to export it and repeat the move with `--discard`, as for such mail at any other moment.
  If the move has been cancelled, that command says to cancel it again, which ends it.
- **Cost:** none.
- **Test:** `TestAMoveBackSaysThatALateDiskHoldsItUp` (`moves`).
- **Attack:** it only picks between two refusals, so it can drop nothing. [Random stories](../checks/attack-fleet.md) of moves beside restored disks broke nothing.
