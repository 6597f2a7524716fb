# X2: mail that was only redirected was never checked against the quota

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** with `redirect` to an address that the relay defers or refuses, an account held 1,172% of its quota, and would have filled the disk.
- **Cause:** only the copies were checked, and a filing without any adds nothing. The text of a vacation reply, up to 200 KB, counted for nothing either.
- **Fix:** a filing that makes only posts is taken while the account is not yet over its quota. So it exceeds that by one delivery at most, and a full account still forwards. A post's text is charged.
- **Cost:** an account that is over its quota forwards nothing, and one that is full forwards a message at a time. The rest gets 452, and no bounce while the queue holds any. A new field in a post, so that older ones are charged as they were.
- **Test:** the tests marked `Bug X2` (test/sieve).
- **Left:** memos count against no quota. They are small, at most 18 for a delivery, and lapse.
- **Attack:** with `quota.reply = 552`, ordinary mail bounced because redirects that waited for the relay took the room, and at RCPT even mail that would only be forwarded did. Now nothing bounces while the account's queue holds any.
  That is now decided in the step that refuses: see [B6](B6-lagging-side-bounces.md).
