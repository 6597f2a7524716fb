# An independent test of the last fixes

It ran on 5d622573, with real processes and no heavy load. It covers 9218671a, fd3942cc, 8c4c96a9, cac87426, b8715cf3, b2accdcc, 283b8604 and 16c0294e.
It found LF1 and LF2. It found no lost mail, and no UID that was used again.

## What held (one run each)
- **Repairs:** six rounds of damaged or deleted body files, `verify`, a kill or stop, and deletions. Side b then served every message alone, byte for byte. The sides' stored bytes were within 1%.
- **Deleted mail:** two random histories of 240 steps, with cuts, retries, moves and deleted folders. One had bins of over a page. After a lost disk, `undelete` brought each message back once.
- **Purges:** a side that came back with an old disk kept no purged copy. Likewise if 1.1.0, or a side with `keep_deleted = 0`, had deleted that copy.
- **Jumps:** both sides skip while apart, b is replaced, both are lost, and the first b returns. New UIDs were above all that had been shown. Likewise with a meeting, or with `declare-gone`, before the replacement.
- **Accounts:** two adds with two passwords lock both sides. `passwd` ends that on both, and `unlock` does not.
- **Restores and retries:** the scripts of FB1 and CT1 hold. These changes got no new stories.

## Leads
- A retry that both sides took apart, in different seconds, and that both deleted, can leave two records in one bin (`binCopy.put` goes by the date). Status counted 3 and 2. `undelete` and `export` still gave it once.
- After Q17's hold, `account accept` gave the new owner an empty mailbox. Their restored mail was not in it. Status warns of "mail that no account has". Seen once; the way to get it back was not tried.
- Two adds with one password and different `--scheme`s lock the name, as in LF1. Seen once.
- Only read: 8c4c96a9, the page cache's drop, the failure to start a log, and the wait of SB5.
- Not tried: a meeting that breaks off between a join and its verdict, which may leave `Folder.Skipped` stale.
