# B10: a token for a lookalike address opened an account whose name is not ASCII

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** a token for `Åsa@`, spelled with the ångström sign, opened `åsa@` (D37). So did one with the ohm sign for `ω`. It takes a provider that lets somebody else have such a name.
- **Cause:** names are compared in lower case, and only the signs that turn into ASCII were refused.
- **Fix:** a token's owner may hold no character that turns into a letter with another capital.
- **Cost:** a provider that spells a name with one, such as `ẞ`, gets no token accepted for it.
- **Test:** `TestATokenForALookalikeOfAnyLetterOpensNothing` (`auth`).
- **Attack:** read, and its test repeated. Nothing was found.
