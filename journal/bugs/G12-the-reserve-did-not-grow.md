# G12: the reserve was 512 MiB for any store

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** the metadata of 10 million messages needed 1.8 GiB more for a while, which bodies were free to take.
- **Cause:** the reserve had a constant cap.
- **Fix:** it is half the size of the tables, if that is more. See [the upkeep of a large store](../upkeep-of-a-large-store.md).
- **Test:** `TestTheReserveGrowsWithTheMetadata` (`body`).
