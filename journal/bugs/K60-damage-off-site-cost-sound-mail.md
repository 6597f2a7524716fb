# K60: damage to one object of the off-site copy cost mail that was sound

**Fixed.**

- **Found by:** `TestDamageIsFoundAndMended`, under the race detector. It was never released.
- **Showed:** a second `backup --check` called the copy sound before the follower had made up for a damaged catalog, and `restore account` then found none of that catalog's mail.
- **Cause:** an account's bodies were found only through the catalogs. Of the same kind: `restore server` dropped a whole pack for one flipped bit, and so did `restore account` once a check had noted it.
- **Fix:** `restore account` reads any pack of its moment that no catalog lists. Both pick the sound records out of a damaged pack.
- **Left:** an encrypted pack is lost whole if its first or last 64 KiB are damaged in a way that stops age from opening it.
- **Test:** `TestDamageThatNobodyMendsCostsOnlyTheMailThatItTouches`.
