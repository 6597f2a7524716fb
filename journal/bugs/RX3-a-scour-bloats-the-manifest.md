# RX3: an erasure's scour grows Pebble's manifest with the number of tables

**Fixed.** Found by an independent reading of [KN17](KN17-erased-mail-stayed-readable.md)'s fix. No release had it.

- **Showed:** a scour left a manifest of 6.7 MB in a store with 200 tables, and of 33 MB with 1,000. That would be 3 GB with 100,000, on the metadata's disk.
- **Cause:** Pebble starts a new manifest only after as many edits as there are tables. The scour padded every one of those flushes, though it needs the padding only to reach 1 MiB.
- **Fix:** it pads only a manifest that is below that. With 1,000 tables the largest is 1.1 MB.
- **Left:** those flushes took about 30 s with 1,000 tables, so 100,000 would take about an hour. Status shows the erasure as pending meanwhile.
- **Test:** `TestAScourOfManyTablesLeavesSmallManifests`.
