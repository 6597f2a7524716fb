# AC1: a master user whose line was deleted still opened every mailbox

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** With the file of masters emptied or deleted, sessions went on and new logins worked, until a restart.
- **Cause:** It was read like the account file, whose last whole version stands while it is empty, cut or unreadable. That protects mail, and masters take none.
- **Fix:** `File.Present` goes only by what the file has now. A new last line without its end counts after half a second. Status warns of a file that can't be read.
- **Cost:** A rewrite in place may end a master's sessions. A rename never does.
- **Test:** `TestAMasterIsShutOutOnceTheFileLacksTheLine`.
- **Weighed:** Half a second of grace for an empty file. It needs a timer to end the sessions afterwards, and only spares a master one login.
