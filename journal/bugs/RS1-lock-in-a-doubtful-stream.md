# RS1: a locked account opened again, with status OK, if its stream was doubtful

**Fixed.**

- **Found by:** an independent reading of the stand-in, and then on real processes.
- **Showed:** with a down, b was restarted and an account locked. Then b went back to a copy of its stopped machine. The stream was dropped unasked, and the account took logins on both sides.
- **Cause:** a doubtful stream goes if the pair has heard every line of it. Account commands are not lines, so they weren't counted.
- **Fix:** they count as changes, so the stream is kept and status is critical. The log names their accounts. `admit` still carries none of them out, as they may be a drill's. So the account is open until the operator locks it again.
- **Test:** `TestADoubtfulStreamWithOnlyAnAccountCommandIsKept`.
