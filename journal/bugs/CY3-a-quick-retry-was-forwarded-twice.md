# CY3: a quick retry was forwarded twice by a linked pair

**Fixed.** Rank 2. 1.1.0 has it too.

- **Found by:** an independent test of the core and clients.
- **Showed:** an MTA's connection broke just after the message, and it tried the other side at once. The relay got 6 of 240 redirects twice.
- **Cause:** each side makes the post as its own, until the two facts meet. A sender learnt only what the peer had acknowledged, and could find its post before that had crossed.
- **Fix:** `AnnouncePost`. A sender first waits as a delivery does, until the peer has stored its log. The peer's own post has come by then, so both sides name the same sender.
- **Cost:** up to one more round trip for a post, while its account has changes that are crossing.
- **Test:** `TestARetryThatCrossesItsFirstAttemptIsForwardedOnce`. Without the fix, 8 of its 12 messages go twice.
- **Beside a lagging peer:** we wrote that two sides that lag may both send it, as that wait ends with the side's patience. We could not make that happen: by then each side has given notice, and a sender waits for what it has had notice of.
  `TestARetryBesideALaggingPeerIsForwardedOnce` tries 15 mixes of lag and timing. Sides that are apart do both send it, so the simulator's judge allows a send for each side that made the post.
