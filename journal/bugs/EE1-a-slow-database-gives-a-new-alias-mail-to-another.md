# EE1: beside a slow database, a new alias's mail went to another person

**Fixed.** Rank 2. EC1's fix had brought it back.

- **Found by:** an independent test of the last fixes.
- **Showed:** with queries of 0.9 s, mail for Jones's new alias `smith+jones@` got 250, and Smith read it.
- **Cause:** a lookup needs three queries for an alias, within 2 s. The last ran out of time, and the alias's yes was dropped with it.
- **Fix:** the last query's error says that the alias exists, so the mail is deferred.
- **Tried:** both questions at once on the first try, and in turn on the second. EC1 came back, for 5 messages of 40. To ask for the alias first would lose a slow yes for an account instead.
- **Test:** a row of `TestASlowOrFailingQuestionGivesNobodyAnothersMail`. Only its script ran the SQL driver's part.
