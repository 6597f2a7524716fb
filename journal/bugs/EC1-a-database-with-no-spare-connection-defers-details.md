# EC1: a database with no spare connection deferred mail with a `+`

**Fixed.** Rank 2. CN14's second fix had brought it.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** With one connection for each side, 38 of 40 such messages got 451.
- **Cause:** The account and the alias were asked for at once, and the probe needs only one connection.
- **Fix:** They are asked for one after the other again.
- **Test:** Only the finder's script.
