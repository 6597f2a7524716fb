# OS3: a quota that SQL worked out as a float or a decimal stopped the account's logins

**Fixed.**

- **Found by:** a review of 43dbbf6a against outside programs.
- **Showed:** `quota * POW(1024, 2)` read as `2.147483648e+09`, and a division as `2147483648.0000`. Neither was a size. `0.0 AS disabled` disabled the account.
- **Cause:** each value was printed as the driver's Go value, whatever its column's type.
- **Fix:** `cell` reads by type: numbers in full, without a fraction of zeros, and CHAR without its padding. A quota's fraction is dropped.
- **A second reading** tried 46 more values on real servers. A DECIMAL with ZEROFILL, a BIT of over 8 bits, and PostgreSQL's `-0` and arrays of networks still shut an account, and are mended.
  MySQL prints a FLOAT to six digits in a listing, and sends it whole for one name. That only makes a full account's refusal a temporary one.
- **Not changed:** the spelling of an id that is a float. Its hash is stored, so another spelling would put every such account on hold.
- **Test:** `TestAQuotaMayHaveAnyNumericType`, `TestAZeroIsAZeroInAnyType`, `TestAllowNetsMayBeAnArray`.
