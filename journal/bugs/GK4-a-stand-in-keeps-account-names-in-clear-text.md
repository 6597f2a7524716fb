# GK4: the stand-in has accounts' names in clear text

**Open.** Rank 2. No fix has been tried.

- **You see:** An account's address is in clear text on the stand-in.
- **When:** One of its folders got some 16,000 messages during an outage.
- **What to do:** Keep the stand-in on a machine that you trust.
- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Cause:** `registrar.StandIn.Ask` sends the petition unsealed, and `merge.Raise` has the account's key. By reading, the file has only an unkeyed SHA-256, so the stand-in can also change a raise.
- **A lead:** name accounts there by a keyed hash.
- **Test:** its script in test/known, which is expected to fail.
