# FF5: with `--alone`, deleted mail returns to a folder that the peer has shared meanwhile

**Open.** Rank 3. It is what is left of OY1 and OY5.

- **Found by:** an independent test of those fixes.
- **Shows:** private mail is deleted from a folder. While the sides are apart, the user shares that folder on b. `undelete --alone` or `restore account --alone` on a puts the mail back there, and the guest reads it once the sides meet.
- **Cause:** a side that is alone distrusts only a folder that it no longer has.
- **Weighed, and not built:** `NAME (recovered)` for every folder while a side is alone. Every such restore would then miss its folders, INBOX too.
- **Remedy:** give `--into` with a new folder.
