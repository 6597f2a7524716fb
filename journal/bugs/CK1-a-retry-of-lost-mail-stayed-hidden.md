# CK1: a retry of lost mail got 250, and the message stayed hidden for a while

**Fixed.**

- **Found by:** an independent test of catch-ups. 1.1.0 has it too.
- **Showed:** a message's body was known to be lost, and the MTA's retry brought it. SELECT on that side still lacked the message for about a second.
- **Cause:** `showAgain` took only messages that were withdrawn. A lost one waited for the next review of losses.
- **Tried, and undone:** the retry's own step showed the message again. But it trusted a body that the disk could not read back, so a retry got 250 though neither side could read the mail (R12). `TestARetryIsAcknowledgedOnlyOnceThePeerHasItsBody` showed that. A second of hiding is far less bad.
- **Fix:** once the body has been read back, and before the 250, the delivery has its messages shown again, as a review would.
- **Test:** `TestLostMailShowsAsSoonAsItsRetryIsAcknowledged`.
