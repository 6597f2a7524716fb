# L47: guesses at a remembered login escape the throttle

**Fixed.**

- **Found by:** reading the code, before [sharing proofs](../sharing-proofs.md).
- **Showed:** from the address of a remembered login, as behind the same NAT, the right password was answered at once and a wrong one waited for a hash. While the hashes had a queue, a guesser could hang up in it and go on to the next guess, uncounted.
- **Cause:** only a finished hash was a failure.
- **Fix:** a password that differs from the proof's is a failure from that moment, unless its hash then proves it right.
- **Test:** `TestGuessesAgainstAProofAreThrottledThoughTheyAreNeverHashed`.
