# WS2: status reports the loss of mail that was never acknowledged

**Fixed.**

- **Seen:** A side loses its disk while a delivery waits for a lagging peer. The MTA has had no 250, and tries again. Yet status says `acknowledged changes may be lost` until an operator ends that, with any kind of stand-in. If only the metadata is lost, beside volumes, it is a gap instead.
- **Cause:** The witness heard of the change at its commit. The answer comes up to a lease later, and only then is it lodged, so no stream could end the alarm either.
- **Fix:** The witness [hears](../../internal/storage/store/missed.go) just before the answer, and after the stand-in. See [the journal](../a-loss-is-never-ok.md#only-answers-count).
- **Left:** With no stand-in, a disk that dies between that sync and the answer still raises the alarm. So does a machine that is lost, with no third one, between a notice and its answer. So does one whose third machine was late and has caught up since, or that is lost in its first catch-up after a restart.
- **Test:** `TestMailThatWasNeverAcknowledgedRaisesNoAlarm`, `TestANoticeOfMailThatWasNeverLodgedRaisesNoAlarm`, `TestMetadataThatIsLostBeforeAnAnswerLeavesNoGap`.
