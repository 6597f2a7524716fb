# J20: `twinbox mail` passed over empty messages, and folders that begin like INBOX

**Fixed.**

- **Found by:** an independent check of the commands.
- **Showed:** a message of no bytes met no query, not even `--every-message`. And `--folder 'inbox*'` left out a folder called `inboxes`.
- **Cause:** no `--larger` counted as "larger than 0". The pattern's beginning was put in capitals, as a whole name would be.
- **Fix:** a size counts only if it is given, and a beginning also matches as it is spelt.
- **Cost:** none.
- **Test:** the tests marked `Bug J20` (`manage`).
