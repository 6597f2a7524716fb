# RA1: in a fleet, a refusal for a domain with one account didn't name it

**Fixed.** Found by running the account commands beside 1.2.0's. No release had it.

- **Showed:** `account set '*@example.org'` failed without "nothing was changed: NAME:", if the domain had one account. The exit status was right.
- **Cause:** `ops/accounts` told a domain from a name by the number of accounts.
- **Fix:** it goes by the pattern, as 1.2.0 did.
- **Test:** `TestCommandsTakeAWholeDomain`.
