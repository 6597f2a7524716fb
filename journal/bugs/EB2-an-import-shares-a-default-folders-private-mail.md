# EB2: an import shares the private mail of a folder that began as a default one

**Fixed.** Rank 2. Found by an independent test of the fixes of volumes, full disks, backups and imports, at cc496bff.

- **Promise:** D27, and D33: a repeated import widens no right. Commit ded818d0 means to "let no import share mail that its source's folder never had".
- **How it shows:** After a first run, a user renames Drafts to Plans here, and files private mail there. The source gets a new folder Plans, with a guest. After the next run the guest reads that mail. The exit code is 0, and no note speaks of rights. If Plans was made here by CREATE, the right is refused.
  It needs no rename. If the source gets a shared Sent only after the first run, the guest reads all that was put in Sent here.
- **Cause:** `isCounterpart` in `Account.Import` (core/merge/import.go) spares every folder with a default id. It asks neither whether the folder still has its name, nor whether this is the account's first run.
- **1.1.0:** has it too.
- **Fix:** a default folder stands for the source's only under its own name and, but for INBOX, only in the account's first run.
- **Cost:** if the first run breaks off before such a folder, and that has mail here, its rights must be given by hand. A note says so.
- **Test:** `TestALaterImportSharesNoMailOfADefaultFolder`.
