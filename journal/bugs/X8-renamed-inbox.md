# X8: renaming a large INBOX shared it with the new parent's guests

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a guest with no right to INBOX read its 400 messages.
- **Cause:** the way for large folders used CREATE, which inherits rights.
- **Fix:** it makes a folder that inherits none, as the small way does.
- **Cost:** none.
- **Test:** `TestARenamedInboxIsSharedWithNobodyNew` (`test/clients`).
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
