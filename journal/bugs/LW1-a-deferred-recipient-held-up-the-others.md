# LW1: mail for INBOX waited 3 s for another recipient who had to be deferred

**Fixed.**

- **Found by:** a story that was written to test the suspicion.
- **Showed:** an old disk was cut off. A message went to `ann@` and `bob+Work@`, and Ann's 250 came after 3 s, with Bob's 451.
- **Cause:** no reply left until all recipients had theirs. And Bob's delivery waited its full time for a peer that it had no link to.
- **Fix:** replies that are ready leave once the next has taken 50 ms. Later recipients can't overtake (RFC 2033, section 4.2), so one that others follow waits only 250 ms if the side is untrusted and has no link.
- **Cost:** such a recipient gets 451 though the link might have come within 3 s. On a link that is only behind, later recipients still wait with it, as it will probably succeed.
- **Test:** `TestARecipientThatMustBeDeferredHoldsUpNoOther`.
