# HV4: one spare host that lacks a file stops every change of settings, and every restart

**Fixed.**

- **Found by:** a check of these fixes by somebody who didn't write them, on real processes.
- **Showed:** an unrelated change was taken back, for a text that failed there in the same way.
- **Cause:** the cure of [PB3](PB3-settings-that-no-side-can-start-with.md) counted every refusal.
- **Fix:** a host that refused the last text in the same words only gets a warning. `fleet restart` stops only for a side that refuses.
- **Test:** `TestAnEmptyHostThatLacksAFileStopsNoOtherChange`.
