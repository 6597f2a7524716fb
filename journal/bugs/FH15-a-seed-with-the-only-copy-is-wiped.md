# FH15: the healer has a seed wiped that has the only copy of some mail

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** the seed's source was lost, and the side that it was to replace came back. The pair then had 0 of 20 messages.
- **Cause:** every spare seed was dropped once the pair was safe.
- **Fix:** a whole seed reports the birth of its source. If the pair no longer has that disk, the seed stays until that has a receipt, or until `side discard`, and the healer pages `seed_kept`.
- **Left:** the operator must restore that mail from the seed.
- **Test:** `TestASeedThatOutlivesItsSourceIsKeptUntilThatHasAReceipt`, and the storms, whose judge counts seeds' mail.
