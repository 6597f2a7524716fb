# GX6: an answer that outlasted its store wrote to the closed witness

**Fixed.** Rank 3.

- **Found by:** `make soak`, in one run of five of WS2's story. A real file would only have given an error, but the story's panicked.
- **Cause:** a delivery that is answered without the peer first writes the witness, and nothing ordered that with the store's end.
- **Fix:** the witness is closed under the lock of its writers, and that one asks whether the store has ended.
- **The story had a race too.** It cut the link before it killed the side, and the link's end lets the answers go. So it sometimes lost mail that had been acknowledged, with the only machine that had it. It takes its image of the disk first, and then passed 400 runs of 400.
- **Test:** `TestMailThatWasNeverAcknowledgedRaisesNoAlarm`, under `make soak`. No test forces that moment.
