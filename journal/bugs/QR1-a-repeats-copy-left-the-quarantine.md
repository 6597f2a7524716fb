# QR1: a rebuild could drop a message's copy from the quarantine

**Fixed.** It was in no release: 1.2.0 keeps no doubtful repeats.

- **Found by:** the simulator's seed 40, with a pair's record, where a former machine hands over its deletions.
- **Showed:** a rebuild through the log left six messages in quarantine, and one from a snapshot seven.
- **Cause:** the message had been filed as a repeat of an earlier delivery, and was then deleted on a machine that may be a clone. Its safety copy got the identity that a *doubtful* repeat has in quarantine. Any news of the filed repeat, even its tombstone, ends that doubt, and so took the copy out.
- **Fix:** such a copy takes the next identity.
- **Wrong guess:** that it came of handing over before there is a successor, which that act was the first to try.
- **Test:** `TestARepeatThatAPossibleCloneDeletesStaysInQuarantine`.
