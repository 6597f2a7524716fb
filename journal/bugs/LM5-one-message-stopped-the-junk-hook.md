# LM5: one message on which the spam filter hung up stopped the Junk hook for good

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** that call was made 18 times in 75 s, and another account's never.
- **Cause:** any call without an answer counted as the filter being away.
- **Fix:** after such a call the hook sends HEAD to the same URL. If that is answered, the call is [put aside](FB6-a-filter-that-dies-on-every-call-loses-them-all.md). To count every failure after a connection would have dropped all calls while a filter hangs, or is down behind a TCP proxy.
- **Cost:** one more request after each call that gets no answer.
- **Test:** `TestTheJunkHookGivesUpOnlyTheMessageThatTheFilterDiesOn`.
- **Later:** a message that ended the filter's whole process looked like an outage. A call that was taken, after which the port refuses connections, is put aside too: `TestTheJunkHookGoesOnPastAMessageThatEndsTheFilter`.
- **Left:** behind a proxy, such a message can't be told from an outage.
