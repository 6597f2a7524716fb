# Q32: a new password that follows a rename on a side with 101206c doesn't reach the upgraded side

**Gone** with the link to 101206c.

- **Found by:** an independent check of accounts and logins.
- **Showed:** ann was added on a. Side b ran 101206c, and while the sides were apart it ran `account rename` and then `account passwd`. After the meeting a took only the old password, and b only the new one. Status warns that the files differ.
- **Cause:** 101206c doesn't date a password. `hasNewerPassword` allows for that only between commands with no removal, restore or rename between them, so the date of a's `add` wins.
- **Fix:** 101206c no longer links, and the allowance for its undated passwords is deleted, with the test. Its stored history is still read.
