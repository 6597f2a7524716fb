# CY1: flags for a missing folder marked the copy in INBOX

**Fixed.** 1.1.0 has it too.

- **Found by:** an independent test of scripts and clients.
- **Showed:** a script had `fileinto :copy :flags "\\Seen \\Deleted" "Spool"`, and its user renamed Spool. All new mail came to INBOX with those flags, and the next CLOSE took it.
- **Cause:** `makeFolders`, in internal/core/merge/filing.go, put INBOX in the folder's place, and kept the flags. [DW3](DW3-a-spoilt-name-marks-the-inboxs-copy.md) had mended that only for a name that variables had spoilt.
- **Fix:** INBOX stands in without them. A `keep` still gives its own, also if the folder of `user+Folder@` is missing.
- **Cost:** none.
- **Test:** `TestTheFlagsForAMissingFolderDoNotGoToInbox`.
