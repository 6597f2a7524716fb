# FH4: on hosts, `pair remove` gave up a stand-in that was known to be unread

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** the agents wiped both sides, and the key with them. Ten messages were lost.
- **Cause:** `endOrders` asked only whether the pair was whole.
- **Fix:** as [KL14](KL14-a-pair-was-drained-beside-an-unread-stand-in.md). `Fleet.AgainstRemoval` also refuses while only the order knows of the stand-in.
- **Test:** those of KL14.
