# OP12: `admit` doubled mail that was deleted and undeleted on the admitted machine

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** INBOX had the message twice on both sides, with status OK.
- **Cause:** the deletion was dropped, and the undeleted copy was taken for new mail.
- **Fix:** the host passes over a restored copy whose mail it has in any form (`hasWhatItRestores`). If it is the original that comes, it drops its own copy, as on a link.
- **Test:** `TestAnAdmittedMachinesLocksHoldsAndRevocationsStay`.
