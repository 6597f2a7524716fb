# PB9: a token with a byte order mark is "not a whole token"

**Fixed.**

- **Found by:** an independent test of other projects' bug reports against this one.
- **Showed:** `host join` said "not a whole token" of one with a byte order mark, or with spaces around its line breaks.
- **Cause:** `ParseToken` took out only the space at its ends.
- **Fix:** it takes out all space and marks, from a file or from standard input, and names UTF-16.
- **Test:** `TestATokenExpiresAndIsNoGoodForAServer`.
