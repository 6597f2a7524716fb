# LM3: on a healthy pair, `duplicate` kept both copies, and `vacation` answered twice

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** two messages came at one moment. On one side both were kept in up to 26 rounds of 100, and on two linked sides in up to 99.
- **Cause:** the scripts ask for a memo outside the step that leaves it, and neither side asked the other.
- **Fix:** the step that files checks every answer that the scripts got, and has them run again if one has changed. Before it leaves a new memo it claims that, as a MOVE between accounts claims its messages.
  The claim names no folder, and has hashes of the memos' names for UIDs, so the link carries nothing new.
- **Not taken:** dropping the second copy after the merge, which can't undo a redirect. Or asking the account's leader, which needs a new request, and an answer to its loss.
- **Cost:** one more round trip for each message that leaves a new memo. It waits a second at most, and not at all for a peer that is behind: a second copy is better than deferred mail.
  A side that runs 1.1.0 concedes claims but makes none, so the race lasts until both are upgraded.
- **Test:** `TestOnlyOneOfSeveralMessagesAtOnceIsTheFirst`. The simulator has no claims, so the stories check this on whole servers.
