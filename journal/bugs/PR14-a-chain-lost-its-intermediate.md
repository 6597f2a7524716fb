# PR14: a certificate chain silently lost a block that followed a byte order mark

**Fixed.**

- **Found by:** an independent test with real programs and files.
- **Showed:** The server sent only its own certificate, and clients couldn't verify it.
- **Cause:** Go's PEM reader passes over any block that it can't read.
- **Fix:** Marks are dropped first, and a file with a block that is still unread is refused. A running server keeps its last good chain.
- **Cost:** A server doesn't start with such a damaged file.
- **Test:** `TestAFileIsReadAsACleanOneOrItsFaultIsNamed`.
