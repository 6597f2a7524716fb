# KN16: status said OK while a pair couldn't follow the directory

**Fixed.**

- **Found by:** a check of the known issues.
- **Showed:** `account lock` exited with 0, and after 75 s the user still logged in.
- **Cause:** only the log knew.
- **Fix:** status warns after 10 s, and is critical if the side refuses the directory. A command that may shut somebody out asks each side, by way of the directory, and names those that have not stored the change. Like that of a lone pair, it still exits with 0.
- **Cost:** such a command takes 3 s longer while a side is down or runs 1.1.0.
- **Test:** `TestStatusWarnsWhileTheDirectoryIsAway`, `TestALockNamesTheSidesThatHaveNotHeardOfIt`.
