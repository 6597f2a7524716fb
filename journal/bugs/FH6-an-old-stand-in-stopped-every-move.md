# FH6: a stand-in from before a change of keys stopped every move of a pair

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** it had streams that no key opened, so no side could retire.
- **Cause:** the pair had left its streams there, and a locked one always counted as a lost disk's.
- **Fix:** the sides [drop them](KL13-erased-mail-stayed-in-the-last-stand-in.md), and the healer waits for that. For [the guard](../unread-changes.md) a locked stream counts only after a loss.
- **Left:** a stand-in that was away when the pair left it keeps its streams. If the pair returns to it with another key, status names `admit --discard`.
- **Test:** `TestTheLastStandInStaysUntilTheSidesHaveEmptiedIt` and `TestASideDropsItsStreamsAtTheLastStandIn`.
