# HV2: `fleet restart` stops half way when it is to raise a full pair's budget

**Fixed.**

- **Found by:** a check of these fixes by somebody who didn't write them, on real processes.
- **Showed:** it restarted side a, and then waited for a pair that only b's restart could mend.
- **Cause:** a safe pair that pages `ailing` is "stuck", and the command wanted "safe".
- **Fix:** it goes on if the pair has caught up. The next host's own check still guards that.
- **Test:** `TestAPairThatPagesMayStillBeSafe`.
