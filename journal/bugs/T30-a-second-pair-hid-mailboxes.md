# T30: adding a second pair hid four of nine mailboxes, and every check said OK

**Fixed.**

- **Found by:** the review of 50b7ed17, as a hosting administrator.
- **Showed:** `pair add` for the old pair and a new one, `account follow --once`, and a restart of the old pair in the fleet. Four users had an empty INBOX with a new UIDVALIDITY, and status was OK.
  `account move` back called the real mailbox a copy, and advised `--discard`.
- **Cause:** a new name went to the pair with the fewest accounts, and only the lone pair knew that it had the mail. Status looked only at accounts that the server had seen leave its share.
  With ids in the database even one pair lost sight of its mail, as a lone pair's keys have the id in them and the fleet's don't.
- **Fix:** a pair says whose mail it has before any is placed, and claims what was placed earlier: see [where the mail is](../where-the-mail-is.md). Status goes by the disk, and is critical. The move advises `--assume`.
  At first it did so for disks that were restored from before a move too, which an old test caught. Those are told apart now: the owner has the same INBOX, and got it later.
  If the restore has changed the UIDVALIDITY nothing tells them apart, and the move names both cases.
- **Cost:** a pair that was added, and has never run, keeps the commands from choosing a pair for any new account.
- **Test:** `TestAccountsStayWithTheirMailWhenASecondPairIsAdded` and `TestAPairThatJoinsAfterItsAccountsWerePlacedGetsThemBack` (`test/accounts`), each with a file and with PostgreSQL.
