# OG2: `--into` passed the guard, and a guest read private mail

**Fixed.** Rank 2. 1.3.0 has it too.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** a lost machine had shared a folder, and its stand-in was away. `undelete --into` put private mail there, and the grant then came.
- **Cause:** the suffix for a private folder was added to the mail's own folder, and then `--into` replaced both.
- **Fix:** it is added to whichever name is chosen. Mail that is put back while a stream is unread also names its readers, as it does apart, so a late grant moves it on ([OG14](OG14-a-late-grant-passed-the-shield.md)).
- **Test:** `TestALateStreamsGrantShowsNoMailThatHasBeenPutBack`.
