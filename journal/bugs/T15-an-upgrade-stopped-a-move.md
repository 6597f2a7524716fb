# T15: a move waited for good after the new pair was upgraded in its copy

**Gone, with 101206c's part in fleets.**

- **Found by:** an independent check of the fleet's fixes.
- **Showed:** The account's home on the new pair went from 101206c to the next build during `copying`. The move, or its cancel, then said for ever that the account had changed there. It was served on the old pair, and no mail was lost.
- **Cause:** 101206c doesn't mark a move's copy as only a copy, nor note when clients or a late disk change one. So what it leaves looks like the account of an owner that a restored directory has forgotten.
- **Fix:** 101206c was never released, and may no longer be a server, clerk or command of a fleet. Every freeze now sets both seals. What let that build take part is deleted:
  the checks of who knows seals, a second record of the arrival in the step's name, and the search of etcd's history for a field that its commands dropped.
  The fields that 50b7ed17 reads are still sent. To take an unmarked account for a copy was no option, as it would drop a forgotten owner's mail.
- **Left:** a copy that 101206c left still needs `--discard`.
- **Test:** deleted, with the four cases that played that build's clerk and cancel.
