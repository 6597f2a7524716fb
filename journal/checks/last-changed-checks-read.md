# The checks that the late fixes changed

By somebody who changed none of them, and only by reading. The earlier ones are on the pages of the independent tests.

| test or checker | verdict |
| --- | --- |
| `judgeTreeMail` (test/check) | Follows K280, narrowly: only a RENAME of the message's own folder that crossed the DELETE waives D11. It accepts both outcomes, as for a crossing move, so only K280's own tests would notice that bug's return. |
| `dieBeforeAnswering` (WS2's story) | As strict. The image is taken while the answers still wait, as the story claims. |
| `TestStallsThatAreShorterThanALeaseEndNoLink` | As strict. It newly spares only a look at the very instant of the acknowledgement. |
| `TestASideThatIsNotHeardHoldsUpNoReaderOfItsOwn` | Stricter: no longer expected to fail, and with a second case. |
| `TestABusyPeerThatHearsNothingHoldsUpNoDelivery` | It has 1,000 messages, as 300 no longer provoked MU2, and the same bound. It is still expected to fail. |
| healsim's `checkStep` | Stricter than after HV1's cause. A full side that is ahead, and not linked, may still be unseated on a drained host. |
| healsim's retirement | Follows HV3. It is a little kinder than the server: two full sides may always part. |
| the simulator's `record` | As strict. A renamed INBOX gets no excuse for a new UIDVALIDITY. |
| `undo_test.go` | Stricter, by two cases. |
| `TestHealingPagesWhenTheSurvivorDiesInTheRebuild` | Stricter: HL1's mark is gone. It no longer runs `--drop-changes`. |
| `stories/rebuild/volumes_test.go` | Stricter: VT5's mark is gone, and nothing may be renumbered after the grace either. |
| `catching-seeds.json` | Seven seeds have changed, and no mutation has gone. Whether the new ones catch theirs was not checked. |
| the bench's new machine, and test/agent's networks | As strict. No assertion, limit or workload has changed. |
