# MV2: with one script on both sides, a retry for a new tag outlived its deletion or move

**Fixed.**

- **Found by:** an independent attempt to break these rules, on real processes. It was in no release.
- **Showed:** the script was `fileinto :create "${detail}"`. One side's attempt made the folder, and the other side had it. An expunged copy came back.
- **Cause:** the place where the mail goes with no script was chosen before the folders were made, so the two attempts had two identities.
- **Fix:** it is chosen afterwards.
- **Test:** `TestOneScriptsAttemptsAreOneMessage`.
