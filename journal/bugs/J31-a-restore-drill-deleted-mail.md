# J31: a restore drill deleted production mail

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** side a's backup was restored on a spare with a's key, and resumed, and a message was expunged there. At the next break of the real link the spare linked with b,
  b deleted the message, and the real a was dismissed. An empty spare, a clone with the witness, a spare after `declare-gone`, an `account remove` on a spare, and two linked spares did like harm.
- **Cause:** an unlinked side took any holder of the key for its peer, and an old disk's log for its users' wishes.
- **Fix:** a sound side refuses a machine that has been used, or has knocked, until `twinbox admit`. That takes only its mail. [Spares](../spares.md) has the design, and its limits.
- **Cost:** a side that has served clients after a rollback or a `resume` needs that command too.
- **Test:** the six drills in `cmd/twinbox/spare_test.go`, `TestWhichMachinesASoundSideLinksWith` (`protocol`), `TestARunningCloneDisturbsNobody` (`test/faults`), and the simulator's drills.
