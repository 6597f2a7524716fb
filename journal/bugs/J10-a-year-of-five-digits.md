# J10: an imported date could break FETCH's syntax

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a source's `31-Dec-9999 23:59:59 -1200` was shown as `01-Jan-10000 11:59:59 +0000`, which is no `date-time`.
- **Cause:** dates are shown in UTC. APPEND refuses one whose year then has no four digits, but an import must take the mail.
- **Fix:** FETCH shows the nearest date that IMAP can spell.
- **Cost:** such a date is shown less than a day off.
- **Test:** `TestAnImportedDateIsShownWithAYearOfFourDigits` (test/clients).
