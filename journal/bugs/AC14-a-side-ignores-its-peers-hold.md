# AC14: a side without the database ignored its peer's hold

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** A name had gone to a newcomer. The side that couldn't list gave its mail to the old owner, who could still log in there.
- **Cause:** Each side went only by its own listings, however old.
- **Fix:** [The gate](../accounts-gate.md). Each answer says how old the peer's listing is. Where that is the later one and its line differs, this side defers the name's logins, and its mail too if the owner is in doubt.
- **Cost:** A password that has changed works only on the side that has the database.
- **Test:** `TestASideWithoutTheDatabaseObeysItsPeersHold`.
- **Weighed:** Copying the peer's lines. The copies of ids and holds are lifted only by a side's own listing, so each would have needed a second rule.
