# AC3: a database's alias for a shared mailbox bounced

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** 550 on both sides, with nothing in status. So did an alias of an alias.
- **Cause:** Aliases were hung on the rows of the query for accounts, and the rest were dropped.
- **Fix:** Before a name is called unknown, `DB.Resolve` follows the table of aliases, for a lone side, a fleet's server and the router. One account at the end takes the mail; several, or any error, defer it.
- **Cost:** One more query for an unknown name. Mail for such an alias is deferred while the database is away.
- **Test:** `TestADatabasesAliasMayLeadToAnyAccount`.
- **Weighed:** Writing those aliases into the account's line. That line is the operator's, so a listing couldn't tell its own aliases from those written by hand.
