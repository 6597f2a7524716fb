# TA1: the alarm about a lost disk stayed, though its stand-in had everything

**Fixed.** Seen by an independent test on a loaded machine. Neither LR2's fix nor WS2's is the cause.

- **Showed:** The sides are parted soon after a start. One takes a message, is killed at once, and loses its data folder. Both get the message from the stand-in, but status says `an earlier disk had up to 1 message` until an operator ends that. It did in 3 of 6 runs.
- **Cause:** Each run began by telling its witness that the stand-in might lack some answer. Only the first sweep or trim said otherwise, and no answer waits for that.
- **Fix:** A run that inherits no answer which the peer may lack begins with its cover whole.
- **Still so:** After a restart within an outage, the cover is whole only after the first sweep, some 3 s on. The stand-in might have been wiped meanwhile.
- **The same status can be right.** An answer waits `peer.wait` for a slow stand-in, and then goes ahead. If the disk is lost before the stand-in has caught up, **that acknowledged message is lost**. The peer still logs `took over what a lost disk had lodged`, as there is a stream. That is [a limit](../../docs/limits.md#1-what-only-one-disk-holds). A longer `peer.wait` narrows it.
- **Not chosen:** to wait on while a large message makes headway. A stand-in that hangs midway would then cost more than one `peer.wait`, and a starved machine shows no headway to go by.
- **Tests:** `TestNewDisksBesideAnOldWitnessAreSeeded`, where it was seen: under load it failed 2 of 8 runs without the fix, and none of 12 with it. Also `TestTheAlarmEndsThoughTheDiskIsLostAtItsFirstAnswerAlone`, `TestTheAlarmStaysIfAnEarlierRunsAnswerWasNeverLodged`, `TestTheAlarmStaysIfASlowStandInHadOnlyBegunAMessage`.
