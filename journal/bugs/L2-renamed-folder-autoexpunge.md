# L2: a folder that a client moved to Trash was emptied at once

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** with a rule for `Trash/*`, one RENAME cost all of the folder's older mail.
- **Cause:** autoexpunge looked only at each message's save date.
- **Fix:** nothing is due until the folder has had its name for the whole age. That covers a parent's rename, and one that makes the folder anew because the peer has yet to hear of it. The name is checked again before each batch.
- **Cost:** an import or a move to another pair delays expiry by one age. A folder that was named under a clock that ran ahead waits for that date.
- **Test:** the tests marked `Bug L2` (test/clients, node).
- **Attack:** read again, for a stamp from a wrong clock, RENAME INBOX and merged twins; nothing was found.
