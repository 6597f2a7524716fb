# LG3: one command for 3,000 accounts, in a stream, stopped IMAP on the new machine for minutes

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** a SELECT got no answer in 150 s.
- **Cause:** the account file was rewritten for each name, before any mail was taken.
- **Fix:** the mail is taken first, and then all the commands in one edit. A client waits for 30 s at most, and is then told to try later.
- **Test:** `TestAStreamsCommandsAreTakenInOneEdit`. Nothing tests the 30 s.
