# T3: mail in a file that was deleted under a running server could go unlisted

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** in two ways, a body was gone from this disk and counted as here, until it was read or scrubbed.
- **Cause:** `Hold` vouched from memory for a body that had come ahead of its message, as in a catch-up, and `CheckFiles` passed over it as unused. And if collection missed the file first, it forgot the segment, so `CheckFiles` saw nothing missing.
- **Fix:** `CheckFiles` drops such a body from memory. Collection lists the bodies of a file that it can't find.
- **Cost:** none.
- **Test:** the tests marked `Bug T3` (`body`), one for each.
- **Attack:** by reading only: both marks are set only while the entry still names the missing file, and a read clears them if it is back. Nothing broke. Then 200 [random stories](../checks/attack-fleet.md) of files that go and come back: each missing body was listed.
