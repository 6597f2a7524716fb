# Q18: a side bounced an alias that had come and gone while it was down

**Fixed.**

- **Found by** an outside tester of accounts and logins.
- **Showed:** an alias was made while side b was down, and the database then lost it. After the meeting side a deferred its mail, and b answered 550.
- **Cause:** the sides' comparison left lost aliases out, since each notices the loss at its own time. So b never asked for a's line.
- **Fix:** the comparison counts their names, though not their times. The warning that the files differ still leaves them out.
- **Cost:** none that was measured.
- **Test:** `TestBugQ18...` (`roster`).
