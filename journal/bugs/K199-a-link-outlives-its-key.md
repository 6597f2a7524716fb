# K199: a link outlives its key

**Fixed.**

- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Showed:** 20 s after the old key was dropped, a peer that had only that key still got new mail.
- **Cause:** the key was checked only as a link began.
- **Fix:** each side looks at its keys every second. When they change it sends a mark for each, which is bound to the link's TLS session and to the side. A link ends after three looks at which the peer has shown none of our keys, by its certificates or by marks.
- **Not chosen:** to link again at each rotation. That is simpler, but the runbook says that the link stays up.
- **Cost:** the key files are read each second. Beside 1.3.0, dropping the old key breaks the link once.
- **Left:** ticket keys and proofs of logins that a thief has read or planted still need the runbook's stop of both sides. A visit that is under way is not ended.
- **Test:** `TestALinkLastsOnlyWhileItsEndsShareAKey`.
