# Q32: a new password that follows a rename on a side with 101206c doesn't reach the upgraded side

**Open.**

- **Found by:** an outside tester of accounts and logins.
- **Showed:** ann was added on a. Side b ran 101206c, and while the sides were apart it ran `account rename` and then `account passwd`. After the meeting a took only the old password, and b only the new one. Status warns that the files differ.
- **Cause:** 101206c doesn't date a password. `hasNewerPassword` allows for that only between commands with no removal, restore or rename between them, so the date of a's `add` wins.
- **Fix:** none was tried. To let any later entry without that date win is a small change, but `account accept --keep-mail` on this release makes such entries too, and it could bring an old password back, as in K13. It was found too late to test that.
- **Cost:** none. Run `account passwd` again on the upgraded side.
- **Test:** `TestBugQ32...` (`roster`), expected to fail.
