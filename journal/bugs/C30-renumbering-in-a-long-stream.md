# C30: a disk lost in mid-stream renumbered mail whose bodies had long crossed

**Fixed**, before any release had it.

- **Found by:** [the attack on the watermark](../checks/attack-the-watermark.md).
- **Showed:** an account's 20 bodies crossed early in a stream of 40 s, and side b's disk was lost at 20 s. All 20 got new UIDs, and so did a later delivery. Without the watermark none did.
- **Cause:** mail counted as safe only once the whole stream had ended, and a lost disk may have withdrawn the UID of any that isn't safe.
- **Fix:** while a stream lasts, a slow sweep finds the accounts whose bodies have all come, and they tell the peer.
- **Left:** an account is exposed until the sweep reaches it. A rebuilt one of over 20,000 messages isn't swept.
- **Test:** the one marked `Bug C30` (test/stories/catchup).
