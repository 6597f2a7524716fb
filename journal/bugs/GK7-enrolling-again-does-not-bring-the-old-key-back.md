# GK7: enrolling a pair again does nothing if it has gone back to its old key

**Open.** Rank 3. No fix has been tried.

- **You see:** The stand-in shuts the pair out, and enrolling it again changes nothing.
- **When:** A change of the pair's key was begun, and taken back.
- **What to do:** Finish a change of keys once it has begun.
- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Cause:** `tenant.codesOf` obeys the file `codes` for as long as its first line is the enrolled code. `greet` never forgets a newer code, so an abandoned key stays admitted too.
- **A lead:** give each enrolment a mark of its own, such as a time.
- **Test:** its script in test/known, which is expected to fail.
