# RZ1: In a fleet, `app-password add` named no side that had not heard

**Fixed.** It is in 1.1.0 too.

- **Found by:** an independent test of the record of logins and account commands.
- **Showed:** a pair could not reach etcd. The command printed the password and nothing else, and both sides called that password wrong.
- **Cause:** only the commands that shut somebody out waited for the sides.
- **Fix:** this one waits and warns too. `account add` still doesn't: a side calls no name unknown without the directory, and a script that adds thousands would wait for each.
- **Cost:** 3 s, while one of the account's sides is down or runs 1.1.0.
- **Test:** `TestANewAppPasswordNamesTheSidesThatHaveNotHeardOfIt`.
