# C34: an account could leave the queue before its mail was recorded as safe

**Fixed.** It is older than the watermark.

- **Found by:** [the attack on the watermark](../checks/attack-the-watermark.md).
- **Showed:** in 15 of 300 random stories, a settled pair had an account whose `Safe` was far below its own mail. Until the account next changed, a lost disk would have given all that mail new UIDs. All 15 had set an account aside, but a cut at the right message does it too.
- **Cause:** the peer's word that it has every body counts only once the account has joined. But it cleared the count of what the peer lacks at once, and only that count kept the account in the queue. If the link ended between the two, no later one joined the account.
- **Fix:** the count falls to zero only with the join, in the step that raises `Safe`.
- **Test:** the one marked `Bug C34` (core/protocol).
