# GK7: enrolling a pair again does nothing if it has gone back to its old key

**Fixed.**

- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Showed:** a change of the pair's key was taken back. The stand-in admitted only the abandoned key, and enrolling the pair again changed nothing.
- **Cause:** the new line was the same as the first, under which the stand-in had followed the change.
- **Fix:** each line has a mark of its own, in a comment. Under a new mark only the line's code counts.
- **Left:** a stand-in notes the mark when it follows a change. One that followed it under 1.3.0 has none: delete the file `codes` in the pair's folder there, and restart it.
- **Test:** `TestEnrollingAgainTakesAChangeOfKeyBack`.
