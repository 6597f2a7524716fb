# N21: A failover's logins were hashed eight at a time, on any machine

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** 56 Argon2 logins a second on eight cores, and at most twice that on more.
- **Cause:** hashing had half of the cores, and never more than eight.
- **Fix:** a crowd whose passwords prove right gets [seven eighths](../hashing-on-more-cores.md).
- **Cost:** meanwhile, up to 32 MiB for each of those cores.
- **Test:** `TestHashingGrowsWithTheCoresForRightPasswordsWithinItsMemory`.
