# A status that says what it doesn't know

The review of 50b7ed17 put a pair through cuts, kills and full disks with the console open, and found [seven false displays](bugs/C10-status-showed-the-unknown-as-well.md).
The JSON names are a contract, so `state`, `caught_up` and `bodies_awaited` keep their meanings, and what people read is worked out from both sides' answers.
The page and the command each do that from the old fields, and so also work against a pair that has yet to be upgraded.

| figure | rejected | chosen |
| --- | --- | --- |
| "identical" | A digest of facts as well as of UIDs: a change of disk format, for a badge. Counting a folder's missing bodies: a scan each second, under the account's lock. | Identical only if nothing is unnumbered and nothing of the account has yet to cross. Those are counters that exist. |
| "only on b" | Fetching more than 40: each subject reads a body, and any number can be exceeded. | Each side lists its newest 10,000 UIDs as ranges. A UID never names two messages, so that is exact; below them the tag says unknown. |
| lag | The age of the oldest change, always. It comes from a scan that rests up to 30 s, so a busy, healthy pair would show seconds. | The age of the oldest unconfirmed work, which is exact. The scan counts only in a catch-up, or past 60 s. |
| progress | Bytes sent alone gave 99% with 74% of the messages left. Messages alone say nothing of a backlog of flags. | The worse of the two. |
| a hung server | A timeout of 3 s: a slow tunnel would never load. | After 3 s the figures go, and the request still has its 15 s. |

## The disk
Fullness is used / (used + available), as `df` has it. On one test machine ext4 reserves 64% of its blocks: by the total it is 12% or 76% full, depending on which end one counts from, and `df` says 33%.

The warning changes the exit code, as a line among the `warnings` would wake nobody. That makes every test that awaits OK depend on its machine's disk, so the lab turns it off.
The threshold is therefore in the environment and not in the configuration: the upgrade tests give one file to two releases, and the older refuses a key that it doesn't know.

## Btrfs
The first guess was that `chattr +C` would make preallocated blocks hold. The tests failed just as before. Appends of 200 bytes, each synced, on a full file system (Linux 7.3), of 200 tried:

| the file | copy-on-write | without |
| --- | --- | --- |
| preallocated, keeping its length | 1 | 1 |
| preallocated to its full length | 1 | 200 |
| written with zeros | 0 | 200 |

So it takes both. The witness can have zeros at its end, as it counts its withdrawals. The logs could too, in principle, but recovery, backups and the room needed to start all go by their lengths,
and they would lose Btrfs's checksums. So there the server refuses changes at once, as on any file system that can't set blocks aside.
