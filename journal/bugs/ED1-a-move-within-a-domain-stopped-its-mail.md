# ED1: a MOVE within a domain stopped the domain's mail

**Fixed.** No release had it.

- **Found by:** an independent test of a fix that let such a MOVE pass over the domain's quota.
- **Showed:** a domain was 60% full, and the peer was down. A user moved that mail to a colleague's folder, and a third user's mail was then refused.
- **Cause:** we had guessed that the domain doesn't grow. But the mail counts in both accounts until the peer has it.
- **Fix:** that fix is undone.
- **Cost:** a MOVE between two accounts needs room for a copy in their domain's quota, as in 1.1.0. Since K237 that holds only while the peer is away or lags.
- **Test:** `TestAMoveCannotOverfillItsDomain`.
