# PC2: A power cut soon after `twinbox init` leaves the pair's key and configuration empty

**Fixed.**

- **Found by:** an independent test of proposals, copy-only links and power cuts.
- **Promise:** D65: `init` gives a working pair. It doesn't speak of power cuts, and no mail is at stake.
- **Showed:** `init` exits with 0 on XFS, another file there is synced, and the power fails 2 s later. Both sides' `pair.key`, `passwd` and `twinbox.toml` then have 0 bytes, in two runs of two. With no cut they are whole.
- **Cause:** `init` synced neither files nor folders. `twinbox up` wrote its key in the same way.
- **Fix:** both write with `auth.Replace`, and `init` syncs the new folders too.
- **Cost:** some syncs.
- **Test:** `TestInitsFilesAreOnTheDiskWhenItEnds`.
