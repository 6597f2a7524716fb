# SH5: saving any script dropped a vacation reply that was queued while the peer was silent

**Fixed.**

- **Found by:** an independent reading of the scripts' rules, shown on real processes.
- **Showed:** the relay was down, and the user later saved an inactive script on the same side. The reply was dropped, and the log blamed the peer.
- **Cause:** such a reply was called off whenever the digest of all scripts had changed.
- **Fix:** it is called off only for a change that the other side had made before the mail came, unknown to this one, to a script that may have run. If the clocks hide that, it is sent.
- **Test:** `TestOnlyAnEarlierChangeOnThePeerCallsAReplyOff`.
