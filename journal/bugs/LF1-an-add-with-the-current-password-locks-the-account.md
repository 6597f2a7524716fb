# LF1: an account that both sides had with one password was locked, if one side's first password was another

**Fixed.** Rank 2.

- **Found by:** an independent test of 283b8604.
- **Showed:** Apart, Ann was added on a and given a new password, and then added on b with that one. The meeting locked her. 1.1.0 let her in.
- **Cause:** `entry.rivals` compared only what `add` had stored.
- **Fix:** `passwd` also notes a digest that is salted as `add`'s is. The name is locked only if the sides have neither a first nor a present password in common.
- **Cost:** `account passwd` hashes twice.
- **Test:** `TestTwoAddsThatEndWithOnePasswordAreOnePerson`.
