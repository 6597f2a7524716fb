# S4: `verify` said "whole and the same" while one side lacked mail

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a side with a full disk lacked two messages of three, and `verify` exited with 0.
- **Cause:** the scrub dropped the error of fetching a body that had never arrived, and counted only listed losses.
- **Fix:** each body that is still wanted, absent and not listed after that attempt is counted in `awaited_bodies`. `verify` names the side, and exits with 1.
- **Cost:** a new field in `verify --json`.
- **Test:** `TestVerifyDoesNotCallASideWholeThatLacksMail`.
- **Attack:** `verify` under load, beside a peer that was killed again and again, raised no false alarm.
