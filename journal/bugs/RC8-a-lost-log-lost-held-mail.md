# RC8: one lost file lost held mail that came and went apart

**Fixed.**

- **Found by:** a check of clients' records under load.
- **Showed:** `export --deleted` had five of ten messages after a crash that lost the newest log.
- **Cause:** that of [ST7](ST7-damaged-metadata-lost-held-mail.md), which has the fix, its cost and the test.
