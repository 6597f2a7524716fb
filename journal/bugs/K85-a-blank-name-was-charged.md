# K85: a name with a blank fact was charged to the quota

**Fixed.**

- **Found by:** seed 3002021725, in [the fresh seeds](../checks/a-million-seeds.md).
- **Showed:** after a drill, the two ways to rebuild an account differed by 257 bytes in what its names count for.
- **Cause:** a name was charged whenever a fact replaced a blank one, even if the new one was blank too.
- **Fix:** it is charged as it stops being blank.
- **Test:** `TestANameIsChargedOnceThoughItsFactWasFirstBlank`.
