# CL2: a body of three bytes broke every search and preview of its folder

**Fixed.**

- **Found by:** an independent test of IMAP and Sieve.
- **Showed:** after a message with `charset=utf-32` and a body of one to three bytes, `SEARCH BODY` got `NO [UNAVAILABLE]`, `FETCH (PREVIEW)` ended the session, and a script's `body` test deferred the delivery for good.
- **Cause:** the decoder asks for more input even at the end, and each caller took its error for a failed read of the disk.
- **Fix:** `toUTF8`, which all of them use, wraps every decoder. A byte that it can't get past becomes U+FFFD, so a reader's only errors are its source's.
- **Cost:** none.
- **Test:** `FuzzAnyTextInAnyCharset`, whose seeds are cut-off texts in 15 charsets. It also checks that a failed read still shows.
