# PR11: a token, certificate or age key with a byte order mark was refused for a wrong reason

**Fixed.**

- **Found by:** an independent test with real programs and files.
- **Showed:** The token was "missing or wrong", and the key an "unknown identity type".
- **Cause:** Each reader passed the bytes on as they were.
- **Fix:** Package `textfile` drops marks and trims lines, and names UTF-16. For `pair.key` there is only a warning, as two sides that both have the mark are linked by it.
- **Test:** `TestAFileIsReadAsACleanOneOrItsFaultIsNamed`.
