# S7: `export` synced nothing, and a second run took empty files for done

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after a power cut an account's messages were empty files, and the next run exited with 0.
- **Cause:** no sync before the rename, and any name in the folder counted as an export.
- **Fix:** every export syncs its files, its folders and their parents, before and after the rename. An empty folder is filled, and one that is no export fails its account.
- **Cost:** a sync for each file, sixteen at a time.
- **Test:** the tests marked `Bug S7` (test/clients; two need root).
- **Attack:** `export --all` into the old Dovecot's folder took its Maildirs for finished exports, and exited with 0. So would it an export that was killed, or an earlier release's unsynced one. A finished export now has the file `twinbox-export`. `TestDovecotsOld...`.
