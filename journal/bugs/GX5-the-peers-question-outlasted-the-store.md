# GX5: a side that was stopping could panic, if its peer asked about its stand-ins just then

**Fixed.** Rank 3. No release had it.

- **Found by:** `make soak`, in 2 of 5,300 runs of stories: `panic: pebble: closed`.
- **Cause:** the guard's answer reads the queue of accounts, and had not enlisted as work that a stop waits for.
- **Fix:** it enlists, as every other answer that reads the store does.
- **Test:** the stories of stand-ins, under `make soak`. No test forces that moment.
