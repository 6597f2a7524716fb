# OY8: a purge left the copy that waited in quarantine

**Fixed.** Rank 3. It came with the quarantine for a late disk's deletions.

- **Found by:** an independent test of the operator's tools.
- **Showed:** after `mail expunge --purge`, `quarantine release` gave the message to its user.
- **Cause:** a purge looked only at the bin.
- **Fix:** it takes the copies in quarantine too. `Release` files none that a purge covers, as a late disk may bring one afterwards. Both ask `IsPurged`.
- **Left:** such a later copy stays on disk until it is released or discarded. Under a legal hold `discard` is refused, so only a release ends the warning.
- **Test:** `TestAPurgeTakesTheCopiesInQuarantine`.
