# CY7: after an outage, merging a large new folder into its twin takes memory for all its mail, and holds up the account

**Partly fixed.** Rank 3. A RENAME now goes in parts. Found by an independent test of the clients' protocols.

- **You see:** A catch-up holds up one account for seconds, and takes 4 KB of memory a message.
- **When:** Both sides made a folder of one name while apart. One is large, and its name had been used before.
- **What to do:** Wait.
- **Promise:** D16: no command waits over 3 s, but for its own work.
- **Showed:** Side b is down. A user makes a folder, fills it with 262,144 messages, and renames it. A delivery to that user waited 5 to 6 s on a loaded machine, and the server grew by about 1 GB. In one run, merging such a folder into its twin held a delivery for 8.4 s.
- **Cause:** `remake` (core/merge/folders.go) and `pour` (tree.go) shifted every message in one step, under the account's lock.
- **Fix, for a RENAME:** `Renaming` makes the new folder, moves 1,024 messages a step in the order of the log, and then removes the old one. With 65,536 messages the server grows by 19 MB, where it was 240.
  The facts are the same, in the same order. The simulator still renames in one step.
- **Cost:** Until the last step other sessions see both folders, and a RENAME that breaks off leaves the mail divided between them, as one of INBOX does.
- **Not chosen:** to rename a large folder in place. The peer's own folder of that name would be renamed with it.
- **Not tried:** `pour` in parts. It runs wherever the tree is shown, and no step may end with two folders of one name.
- **Tests:** `TestARenameOfALargeNewFolderGoesInParts`, and `TestALargeFolderIsMergedIntoItsTwinInParts`, which is expected to fail.
