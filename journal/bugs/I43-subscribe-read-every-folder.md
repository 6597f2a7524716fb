# I43: each SUBSCRIBE read and sorted every folder

**Fixed.**

- **Found by:** [timing each feature at two sizes](../checks/sizes.md), which has the figures.
- **Showed:** subscribing to each of 2,000 folders, as a migration tool does, took 59 times the CPU of 200.
- **Cause:** the session built the account's whole tree to see whether one name exists.
- **Fix:** it looks the name up. Only a parent that is no folder, or a shared folder, still needs the tree.
- **Test:** `TestSubscribingToAFolderReadsNoOthers` (internal/frontend/imap).
- **Left:** like a CREATE, the change still has the core go through all folders.
