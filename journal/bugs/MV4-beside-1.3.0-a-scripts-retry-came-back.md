# MV4: beside 1.3.0, a retry that one script filed came back after its deletion or move

**Fixed.**

- **Found by:** an independent attempt to break these rules, on real processes. It was in no release.
- **Showed:** both sides filed one delivery in Work, apart, and a client expunged it on one.
- **Cause:** 1.3.0 gives an only copy the delivery's own identity, and this release named it after its folder.
- **Fix:** beside 1.3.0, an only copy for the account's own name has the identity that 1.3.0 gives it. An alias's doesn't, as that would keep [EL4](EL4-a-linked-pair-dropped-one-aliass-copy.md) for any two aliases.
- **Left,** until both sides are upgraded: an alias's retry can outlive a deletion or move in this way ([MV9](MV9-beside-1.3.0-an-aliass-retry-comes-back.md)), and mail for the account's own name meets 1.3.0's bugs.
- **Test:** `TestOneScriptsAttemptsAreOneMessage`.
