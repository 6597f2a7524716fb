# O2: The planned change of a disk dropped a message that had had its 250

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Status said OK, the stop exited with 0, and the runbook's next step gave up the only copy of a large message.
- **Cause:** That of [K12](K12-stop-waits-for-no-body.md); and nothing said what a stop had left behind.
- **Fix:** K12's. The stop also warns of mail that may be on its disk only, and replace-a-disk.md has the operator look at that, and at the peer's status, before the disk goes.
- **Cost:** As K12.
- **Test:** the tests marked `Bug O2` in cmd/twinbox.
- **Attack:** a stop just after a start gave no warning, as the queue had not been counted yet. It now warns unless it knows that nothing is left, and so does a stop that fails.
