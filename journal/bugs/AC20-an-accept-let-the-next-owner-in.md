# AC20: a repeated `account accept --keep-mail` let the name's next owner in

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** The command was run on a stopped side too, as it advised. The name then went to somebody else. When that side started, the hold lifted on both.
- **Cause:** The command only blanked the id, which meant "whichever row comes next".
- **Fix:** A hold notes the row that it is for, by id or else by password, as `claimant`. After the command only that row ends it. If another comes, the accepted one counts as the owner.
- **Cost:** One more field on a held line. A command of 1.1.0 names no row, and still takes the next.
- **Test:** `TestWhoseAccountARowIs`.
