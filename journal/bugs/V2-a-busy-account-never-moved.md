# V2: the move of a busy account, or an import into one, could wait for ever

**Fixed.**

- **Found by:** CI.
- **Showed:** in CI, `TestAFreezeEndsThoughItsDriverStaysDown` gave up on a move two minutes after its driver had come back. Fourteen more runs passed, but took 22 to 70 s. Nothing was lost.
- **Cause:** an install needs home to lead, and a gap between rounds. After home's outage its peer leads, and home asked for the lead only when a verdict was late, which a busy account's never is. That was so in 101206c, for imports.
  [F12](F12-move-discards-new-mail.md)'s last repair brought it to every move, by an install before the freeze. That also never ended on an account whose rounds overlap.
- **Fix:** home asks for the lead as soon as it has something to install. And a move's notes on an account that is in use are ordinary changes (`Replica.Amend`), which need neither the lead nor a gap.
  An import needs no gap either (`Replica.Import`). The leader numbers what is pending, and changes its views under its mark while a verdict is on its way, as it does for a client that can't wait. No round is put off.
- **Cost:** a busy account's batch may reach the peer a round trip ahead of its verdict. That lengthens the moment in which a fault gives a folder [a third UIDVALIDITY](../../docs/runbook/migrate.md#limits).
- **Test:** the tests marked `Bug V2` (`stories`), one for each part.
- **Attack:** 1,240 random imports beside deliveries, looks, flags and expunges on both sides, with a cut, a stall, a crash or a late disk in a batch, lost and doubled nothing, and gave no UID to two messages.
- **Attack:** several hundred more, by somebody else, with the source's flags, deletions and new UIDVALIDITYs, a lost disk and cuts. On neither side did a UID name two messages or appear below an earlier UIDNEXT, or a flag change without a modseq.
- **Attack:** 120 [random stories](../checks/attack-fleet.md) of `Amend` and `Install` beside cuts, stalls, restarts and split brains. Each that succeeded was on the peer, none stuck, and no message got a second new UID.
