# LM9: a refused redirect's deletion crossed ahead of the user's copy

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** in an outage a redirect was refused and filed in INBOX, and its user copied and expunged it. One lost disk then took it.
- **Cause:** the copy in INBOX was left out as deleted, and nothing held back the deletion of the post.
- **Fix:** such a copy [crosses in its turn](../lines-as-they-were.md). So does a handoff that is put back, and mail that is released from quarantine.
- **Cost:** that copy crosses, only to be deleted.
- **Test:** `TestARefusedRedirectLeavesThePeerACopy`.
