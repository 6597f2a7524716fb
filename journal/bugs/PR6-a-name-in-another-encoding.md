# PR6: an account file in Windows-1252 passed `config check`, and mail bounced

**Fixed.**

- **Found by:** an independent test with real programs and files.
- **Showed:** Mail for `jörg@` got 550. So it did for names in quotes or brackets, or with an invisible character.
- **Cause:** A name was checked only for the characters that the file's format reserves.
- **Fix:** Such a line is a bad one, and commands refuse such a name. While a name isn't UTF-8, mail for unknown names beyond ASCII is deferred.
- **Cost:** Those accounts can't log in until they are renamed.
- **Test:** `TestANameThatNoMailWouldFindMakesABadLine`.
