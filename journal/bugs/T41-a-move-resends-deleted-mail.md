# T41: a move that is tried again sends all of the account's deleted mail again

**Open.** It costs time, and no mail.

- **Found by:** reading `move/deleted.go`, after `TestAMoveSurvivesACrashOfAnyPartyInAnyPhase` had [run out of time](../checks/attack-accounts-apart-and-joining.md#under-the-race-detector).
- **Cause:** each attempt starts a new `BinReader`, and so reads and sends every deleted message's body. Other mail goes by the new pair's outline, and crosses once.
  Clients are served meanwhile, as this comes before the freeze.
- **Not known:** how much of that test's time it took. Nothing measures it yet.
- **A fix, not tried:** have the new pair say which bodies it lacks. To keep the reader between attempts is less safe, as the new pair may have lost a disk.
