# FL1: a move during a rebuild left behind the owner of a guest's shared folders

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** Guests moved alone, lost the folders, and the command exited with 0.
- **Cause:** The driver finds a guest's hosts in its own disk's index, and only the moving account had been made current.
- **Fix:** A move waits, and says why, while its driver's disk is unfilled or has yet to join the peer's changed accounts. One with `--alone` doesn't.
- **Weighed:** To ask both sides. A peer with 1.1.0 can't answer, so the wait is needed anyway.
- **Cost:** No such account leaves a pair until its records are rebuilt.
- **Test:** `TestAMoveInARebuildLeavesNoHostBehind`.
