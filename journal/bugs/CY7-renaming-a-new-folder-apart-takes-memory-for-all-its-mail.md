# CY7: in an outage, renaming a large new folder takes memory for all its mail, and holds up the account

**Open.** Rank 3. Found by an independent test of the clients' protocols.

- **You see:** A RENAME holds up its account for seconds, and takes 4 KB of memory a message.
- **When:** The folder is large, and was made while the peer was down.
- **What to do:** Rename it once the peer is back.
- **Promise:** D16: no command waits over 3 s, but for its own work.
- **How it shows:** Side b is down. A user makes a folder, fills it with 262,144 messages, and renames it. A delivery to that user waits 5 to 6 s on a loaded machine, and the server grows by about 1 GB.
  If the folder was made before the outage, neither happens. In one run, merging such a folder into its twin held a delivery for 8.4 s.
  The script has a quarter of that mail, and judges only the memory: some 240 MB, and none in its control.
- **Cause:** `remake` (core/merge/folders.go) and `pour` (tree.go) shift every message in one step, under the account's lock. Other large changes go in parts of 384.
- **1.1.0:** has the RENAME's too.
- **Tried, and taken out:** [a RENAME in parts](../renaming-in-parts.patch) of 1,024 messages. With 65,536 the server grew by 19 MB, where it was 240. But one that broke off left the mail in two folders ([TA2](TA2-a-rename-that-broke-off-left-two-folders.md)).
- **Not chosen:** to rename a large folder in place. The peer's own folder of that name would be renamed with it.
- **Not tried:** `pour` in parts. It runs wherever the tree is shown, and no step may end with two folders of one name.
- **Tests:** the script, and `TestALargeFolderIsMergedIntoItsTwinInParts`. Both are expected to fail.
