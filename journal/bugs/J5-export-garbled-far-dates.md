# J5: an export garbled dates after 2262 or before 1678

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a message of the year 2300 was one of 1901 in Dovecot, and one of 1601 was of 2185. The export said nothing.
- **Cause:** the file's time went through nanoseconds, which overflow.
- **Fix:** it is set in seconds. A Maildir has no other place for the date, so where the file system can't hold it, the file has the nearest, and the command says so.
- **Cost:** a `stat` for each message.
- **Test:** `TestADateFarAheadDoesNotBecomeOneLongAgo` (ops/maildir).
- **Attack:** read, and its test repeated. Nothing was found.
