# M7: a disk that was put back replayed a move's "empty this account"

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** home lost power in a step of a move, and was rebuilt. The move ended well. The first disk then wiped the account on both sides, or brought back mail of the copy that was given up.
- **Cause:** a move's lines were handed over like any others, however old.
- **Fix:** they are marked, and are left out once they have been on an old disk (`Head.Reborn`), even after `resume` or a rebuild that was cut short. A replaced machine's are dropped by its host. Clients' changes on that disk are still handed over.
- **Cost:** a new field in a log line, and one in an account's head.
- **Test:** the tests marked `Bug M7`, with the guards `TestALateDiskHandsOverItsMailThoughTheAccountHasMovedAwayAndBack` and `TestAMovesLateLinesDoNoHarmByOtherWays` (`stories`); the simulator's `loseDiskInMove`.
- **Attack:** held, on real processes too. A line that empties the account could still cross an inheritance: see [L5](L5-late-mail-of-a-moved-account.md).
