# CY3: a quick retry was forwarded twice by a linked pair

**Fixed.** Rank 2. 1.1.0 has it too.

- **Found by:** an independent test of the core and clients.
- **Showed:** an MTA's connection broke just after the message, and it tried the other side at once. The relay got 6 of 240 redirects twice.
- **Cause:** each side makes the post as its own, until the two facts meet. A sender learnt only what the peer had acknowledged, and could find its post before that had crossed.
- **Fix:** `AnnouncePost`. A sender first waits as a delivery does, until the peer has stored its log. The peer's own post has come by then, so both sides name the same sender.
- **Cost:** up to one more round trip for a post, while its account has changes that are crossing.
- **Left:** that wait ends with the side's patience. So two sides that lag behind each other may still both send it, as they do while apart. To wait for good would keep all forwarded mail back beside a full or slow peer.
  The simulator runs the rule, but its judge allows a send for each side that made the post.
- **Test:** `TestARetryThatCrossesItsFirstAttemptIsForwardedOnce`. Without the fix, 8 of its 12 messages go twice.
