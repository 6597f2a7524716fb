# J7: an import blamed a closed connection for a date that it couldn't read

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a folder with a message dated `01-Jan-0001 00:00:00 +0000` failed with "use of closed network connection". Dovecot gives that message another date from then on, so the second run was whole.
- **Cause:** the IMAP library takes that date for none, and hangs up. The import tried the folder again on the dead connection, and reported only the last try.
- **Fix:** at first it only said so, and failed the account. Now [the import reads answers itself](../odd-sources.md), and takes that date as it is. One that is no date becomes 1970, with a note.
- **Cost:** none.
- **Test:** `TestAnImportTakesAnswersThatAreOddOrOutsideTheGrammar` (test/clients).
