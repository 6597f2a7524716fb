# L5: a late disk's mail for an account that had moved landed where nobody saw it

**Partly fixed.** What is left has rank 2.

- **You see:** A user lacks acknowledged mail. The old pair's status warns, and names the account.
- **When:** A disk was away with the only copy, its loss was acknowledged, the account moved to another pair, and the disk turned up.
- **What to do:** Save the mail with `twinbox export --pair`, and give it to the user.
- **Found by:** the review of 101206c.
- **Showed:** the mail went into the copy that the old pair had vacated, and status said OK.
- **Cause:** only a counter noted it.
- **Fix:** status names each vacated account that holds mail, after a restart too, and says how to save it. If such mail comes between the freeze and the end of the move, the old pair keeps its copy, and the move says why it waits.
- **Cost:** a new field in a name's fact.
- **Test:** the tests marked `Bug L5` (`fleet`, `merge`).
- **Again:** an independent test of fleets showed that `pair remove` gave such a pair up, as it read only the directory. It [asks the pair](../one-guard-before-destruction.md), and refuses. A pair that doesn't answer needs `--gone`.
- **Left:** the mail is named, not forwarded.
- **Attack:** two losses. Mail that a replaced machine gave to one side was wiped there by home's emptying, if that had not crossed yet; and the sides then differed. That side now keeps it (`TestAReplacedMachines...` in `test/stories`).
  And a late disk at the new pair hid one at the old, whose mail was then dropped (`TestTheNewPairsOwn...` in `merge`).
  A disk that turns up in `frozen` or `freeing` was tried on real processes, and held (`TestADiskThatTurnsUp...` in `moves`).
- **Still open:** a late disk's mail doesn't follow an account that has moved, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: the mail goes into the copy that the old pair has vacated, and nothing sends that on. A lead: hand it to the owning pair as a move does. Its script in test/known is expected to fail.
