# PR16: with our Postfix lines, a frozen side held up each RCPT for 200 s

**Fixed.**

- **Found by:** an independent test of the connectors.
- **Showed:** a sender got its 250 after 202 s, though the peer was well.
- **Cause:** the lines set no timeout for the policy service, and Postfix waits 100 s, twice.
- **Fix:** they have `timeout=2s, try_limit=1`.
- **Cost:** a side that takes longer lets mail for a full account in, and LMTP then refuses it. Operators must change their own copies.
- **Test:** `TestAFrozenSideDoesNotHoldUpIncomingMail`.
