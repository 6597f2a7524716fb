# LX11: a stand-in's folder on the data's own disk fills it, and mail is deferred for the rest of the outage

**Open.** Rank 3. No fix has been tried.

- **You see:** All mail gets 452 during an outage, and deleting frees nothing.
- **When:** The witness is on the data's own disk, and that is small.
- **What to do:** Move the witness, or set `stand_in_folder_size = "0"`.
- **Found by:** an independent test at the limits of memory, disks and lines.
- **Cause:** `makeRoom` (standin/folder.go) leaves a tenth of the disk, at most 2 GiB. `reserveFor` (body/space.go) wants an eighth, up to 512 MiB or half of the tables. By reading, a store with over 4 GiB of tables meets it too.
- **A lead:** when `SharesDevice`, leave the store's reserve and a margin.
- **Test:** its script in test/known, which is expected to fail.
