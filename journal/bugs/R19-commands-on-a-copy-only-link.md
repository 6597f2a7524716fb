# R19: two commands misjudged a copy-only link

**Fixed.**

- **Found by:** reading, in [the attack on copy-only links](../checks/attack-copy-only-links.md).
- **Showed:** an import would have taken such a link for a full one, and marked its account as needing both sides. `twinbox admit` would have taken it for none, and let a spare replace a peer that was running.
- **Fix:** both ask which kind it is.
- **Test:** `TestNoImportCountsOnACopyOnlyLink`. The change to `admit` has none.
