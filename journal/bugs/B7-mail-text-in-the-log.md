# B7: a folder's name that a script made from a message was logged

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** `fileinto "Absent/${1}"`, after a match on the subject, put that subject in the log. With `:create` the `delivered` line had it (D41).
- **Cause:** both lines named the folder after its variables had been put in.
- **Fix:** they give such a name as the script spells it. A folder that the owner made, and that the script only chose, is named as before.
- **Cost:** for `fileinto :create` with variables, the `delivered` line doesn't say which folder it was.
- **Test:** `TestAFolderNameMadeFromMailStaysOutOfTheLog` (test/sieve).
- **Left:** once it exists it is a folder like any other, so the lines for a client's changes in it have its name.
- **Attack:** read, and its test repeated. Nothing was found.
