# Q18: a side bounced an alias or a name that had come and gone while it was down

**Fixed.**

- **Found by:** an independent check of accounts and logins.
- **Showed:** an alias was made while side b was down, and the database then lost it. After the meeting side a deferred its mail, and b answered 550.
  So it was with an account whose line was written into a's file in that time, and went missing again.
- **Cause:** the sides' comparison left lost aliases out, since each notices the loss at its own time. So b never asked for a's line. And only lines were compared, not the names that a side remembers.
- **Fix:** the comparison counts their names, though not their times. The warning that the files differ still leaves them out.
  It counts the names of missing lines too, and a side that has no such line remembers the name and its aliases.
- **Cost:** a new field in the sides' exchange, which an earlier release ignores and doesn't send.
- **Test:** the tests marked `Bug Q18` (`roster`).
- **Attack:** an alias still bounced if a known account had got it in that time, and its line had then gone missing. The comparison now counts the aliases of missing lines, and a side takes them though it has a line (`TestASideHearsOfAnAliasThatAMissing...`).
