# I36: a stranger could file mail in a Sent folder of another language

**Fixed.**

- **Found by:** [trying odd sources and accounts](../checks/attack-site.md).
- **Showed:** Mail for `ann+Gesendet@` went to that folder, if a client had made it with no special use.
- **Cause:** Only English names were known.
- **Fix:** The usual names in eleven languages, and Outbox. No list is complete: a special use, or `lmtp.file_by_detail = false`, protects any other.
- **Test:** `TestADetailNeverFilesInSentDraftsOrTrash`.
