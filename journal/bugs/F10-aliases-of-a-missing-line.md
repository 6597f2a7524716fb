# F10: in a lone pair, the aliases of a missing line got 550

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** The account's name got 451, and its alias bounced.
- **Cause:** A side remembered, and heard from its peer, only names.
- **Fix:** It remembers the aliases of accounts whose lines are in doubt, and defers any alias that its peer's file has.
- **Cost:** Format: the file `<witness>.aliases`, and aliases in the lists that the sides compare.
- **Test:** the tests marked `Bug F10`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
