# J32: a machine that stood by acknowledged a delivery

**Fixed.**

- **Found by:** [a test of the rules for spares](../checks/attack-drills.md).
- **Showed:** a delivery whose body had begun before the machine was told to stand by was still stored and acknowledged. If `admit` had listed its account by then, the message was in no list, and the log that named it was dropped. The test showed the acknowledgement; the loss is by reading.
- **Cause:** the machine's state was checked only before the body came.
- **Fix:** the step that files the message checks it again, and the hand-over first waits for every step that saw the earlier state.
- **Test:** `TestAMachineThatStandsByDefersADeliveryThatHadBegun` (`stories`).
