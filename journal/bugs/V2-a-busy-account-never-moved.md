# V2: the move of a busy account, or an import into one, could wait for ever

**Partly fixed.**

- **Showed:** in CI, `TestAFreezeEndsThoughItsDriverStaysDown` gave up on a move two minutes after its driver had come back. Fourteen more runs passed, but took 22 to 70 s. Nothing was lost.
- **Cause:** an install needs home to lead, and a gap between rounds. After home's outage its peer leads, and home asked for the lead only when a verdict was late, which a busy account's never is. That was so in 101206c, for imports.
  [F12](F12-move-discards-new-mail.md)'s last repair brought it to every move, by an install before the freeze. That also never ended on an account whose rounds overlap.
- **Fix:** home asks for the lead as soon as it has something to install. And a move's notes on an account that is in use are ordinary changes (`Replica.Amend`), which need neither the lead nor a gap.
- **Cost:** none.
- **Test:** `TestBugV2...` (`node`), one for each half.
- **Left:** an import still waits for a moment in which no round of that account is under way, as in 101206c. With 100 deliveries a second and a round trip of 50 ms none comes (`TestBugV2AnAccountThatIsNeverIdleIsImportedInto`, expected to fail).
  No cure was tried. The leader would have to put off its next round for the import.
