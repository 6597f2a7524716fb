# LC1: An unread bulletin counted as "no such account"

**Fixed.** It was never reproduced, and no test fails without the fix.

- **Found by:** a second reading of changed tests.
- **Cause:** `Portion.knows` dropped the error of reading which names a restore of etcd had taken away. Mail for a lost `ann+x` could then go to Ann.
- **Fix:** that mail is deferred.
- **Test:** `TestANameThatARestoreHasTakenAwayIsDeferredEverywhere` fails at any such "no".
