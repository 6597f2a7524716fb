# B30: status did not name an account that an import had left unserved

**Fixed**, before any release had it.

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** after an import with `--more`, or one that was killed, a side that is alone refuses the account's clients. Only its log said why, and only once a client had been refused.
- **Fix:** the store lists those accounts. While a side has no link, status is critical and names them. They are still refused: see [why](../importing-accounts.md#how-the-mark-ends).
- **Test:** `TestStatusNamesAnAccountThatAnImportHasLeftUnserved`.
