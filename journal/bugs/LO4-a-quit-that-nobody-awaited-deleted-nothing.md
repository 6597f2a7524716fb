# LO4: a POP3 client that left without awaiting its QUIT had nothing deleted

**Fixed.**

- **Found by:** an independent test of the fix for [B1](B1-quit-deletes-unsent-mail.md), which caused it.
- **Showed:** a client read its mail, wrote DELE and QUIT, and closed. Each poll fetched that mail again.
- **Cause:** QUIT waited for a receipt of all output, and the answer to DELE never gets one.
- **Fix:** each command looks whether all mail has arrived by then. QUIT waits only for mail since.
- **Cost:** one system call after each message.
- **Test:** `TestAClientThatHasItsMailNeedNotWaitForItsQuit`.
