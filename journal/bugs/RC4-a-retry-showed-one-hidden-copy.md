# RC4: a retry showed only one of a script's hidden copies again

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** a side that lacked a body hid both copies. The retry brought the body, and one folder stayed empty.
- **Cause:** only the copy by which a retry is known was taken off the list.
- **Fix:** a retry shows every withdrawn message of the account that has those bytes.
- **Cost:** a retry reads the log, if any folder hides mail.
- **Test:** `TestARetryShowsAllHiddenCopiesAgain`.
- **Left:** bytes that come by APPEND, or for another account, show nothing until the sides link.
