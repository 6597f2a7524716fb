# CK2: the first listing with STATUS while apart syncs once for each folder

**Fixed.** 1.1.0 has it too.

- **Found by:** an independent test of all faults: test/check without `-busy`, which it failed under D16 on a slow disk.
- **Showed:** a `LIST ... RETURN (STATUS ...)` that met a cut waited for the lease, and then for the disk, folder by folder. With 22 folders and a flooded disk that took 3.1 to 3.8 s, and with 4,000 it took 6.5 to 15 s.
- **Cause:** the first look at a folder on a side that is alone marks it as served, which is synced before the answer. The listing asked for one folder at a time.
- **Fix:** it shows up to 128 in one step, and only those that it will list. The 4,000 then took under 3 s, with the lease.
- **Cost:** that step numbers the new mail of all of them, while the account waits.
- **Left:** other accounts' folders are still shown one by one.
- **Test:** `TestAListingShowsItsFoldersTogetherAndNoOthers`.
