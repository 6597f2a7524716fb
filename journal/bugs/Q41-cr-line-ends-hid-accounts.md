# Q41: an account file with CR line ends was read as one line

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** the file had one account, or none after a comment, and `config check` called it good. So did one in UTF-16. A byte order mark became part of the first name.
- **Cause:** lines were split at LF, and nothing looked at the rest.
- **Fix:** the one function that reads the file drops the mark, and refuses UTF-16 and a line that goes on after a CR. A running server then keeps the accounts that it had, and bounces nothing.
- **Not chosen:** to take CR for a line end would let a CR in somebody's full name add an account. To call it one bad line would bounce the other accounts' mail.
- **Test:** `TestAFileFromAnotherSystemsEditorIsReadWholeOrRefused` (`auth`).
