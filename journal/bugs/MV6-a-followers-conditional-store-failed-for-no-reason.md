# MV6: a follower's conditional STORE got MODIFIED though its condition held

**Fixed.**

- **Found by:** an independent attempt to break these rules, on real processes. It was in no release.
- **Showed:** its UNCHANGEDSINCE was above every modseq, and another flag was set on the leader just afterwards.
- **Cause:** [EL6's](EL6-a-conditional-store-was-carried-out-again.md) fix failed the condition for any flag with a later stamp.
- **Fix:** the modseq decides the answer. Only a flag whose own stamp is later is left alone.
- **Test:** `TestOnlyTheModSeqFailsARequest`.
