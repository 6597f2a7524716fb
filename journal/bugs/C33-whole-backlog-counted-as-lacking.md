# C33: a side that was cut off in mid-stream said that it lacked the whole backlog

**Fixed**, before any release had it.

- **Found by:** [the attack on the watermark](../checks/attack-the-watermark.md).
- **Showed:** side b lacked 38 of 321 bodies, and counted 321 for as long as the sides were apart.
- **Cause:** awaited bodies were looked for only at the stream's end.
- **Fix:** the sweep of [C30](C30-renumbering-in-a-long-stream.md) runs once more when the sides are apart, and lists what is lacking. It doesn't on a full disk.
- **Left:** the sender's count is an upper bound, for the accounts that were part of the way.
- **Test:** the one marked `Bug C33` (test/stories/catchup).
