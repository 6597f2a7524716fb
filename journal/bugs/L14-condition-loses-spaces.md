# L14: `mail expunge --subject ' ad '` also took "Road works"

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `INBOX holds []`.
- **Cause:** the server trimmed a header's text.
- **Fix:** only the command trims, and only the one space after the colon of `--header`.
- **Cost:** none.
- **Test:** `TestAConditionKeepsItsSpaces` (test/clients).
- **Attack:** the code was read for variants, and none was found.
