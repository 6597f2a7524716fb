# US2: settings with a file that no side may read are taken

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** a certificate in /etc/twinbox, which no side's user may enter, passed every check. After a power cut neither side started.
- **Cause:** that of [PB3](PB3-settings-that-no-side-can-start-with.md). `config check` and `host adopt` read the files as root.
- **Fix:** the trial runs as the side's own user, with its groups. `host adopt` makes one too, which `--force` doesn't waive.
- **Test:** `TestEachSideOfAHostHasAUserOfItsOwn`.
