# FF4: `account remove` of a name whose line is missing removed the account with its other form

**Fixed.** PR8's fix brought it.

- **Found by:** an independent test of that fix.
- **Showed:** a pair had both forms of one address, and one's line was taken out. Its removal hit the other.
- **Cause:** `Files.OwnForm` knew only the file's lines and the former owners.
- **Fix:** it counts the names that the server remembers too. A command that takes the other form says so.
- **Test:** `TestANameWhoseLineIsMissingIsNotTakenForItsOtherForm`.
