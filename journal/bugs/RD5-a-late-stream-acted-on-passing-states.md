# RD5: a stream that was read after the rebuild acted on steps that were undone

**Fixed.**

- **Found by:** an independent test of late streams, on real processes.
- **Showed:** a folder that both sides had deleted was back, and another was named `Done (conflict)` with no rival. Mail that came and went again revived a folder too (CR4).
- **Cause:** each lodgment with a move was taken in a step of its own. Once an account has joined, each step settles its tree, so a passing state made facts.
- **Fix:** an account's lodgments are taken together, up to 1,024 changes in a step.
- **Left, by reading:** a passing state at the end of such a step, or of one run's stream. That can leave an empty folder or a changed name, and loses no mail.
- **Test:** `TestALateStreamsPassingStatesChangeNoFolder`.
