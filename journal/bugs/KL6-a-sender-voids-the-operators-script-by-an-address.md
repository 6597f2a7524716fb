# KL6: a sender fails the operator's script through an address

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** a comment in From spoilt `redirect :copy "archive+${2}@..."`, and the spam reached INBOX in place of Junk.
- **Cause:** a variable that was unfit for its use failed the whole script. DC5 had cured that only for folders' names.
- **Fix:** in the operator's scripts, `checkedInRun` does without any such value, and the log says so. A redirect is left out, a pattern, zone or date matches nothing, and a reply comes from the user's own address. Mail that only that redirect would have taken is kept. Users' scripts fail as Pigeonhole's do.
- **Left:** that message doesn't reach the archive, as no address was made for it. To defer it would bounce ordinary mail in the end.
- **Test:** `TestAValueThatTheSenderHasSpoiltVoidsNoScriptOfTheOperators`.
