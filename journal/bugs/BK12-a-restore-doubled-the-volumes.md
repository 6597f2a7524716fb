# BK12: `restore server` from off-site wrote all mail to the volumes again

**Fixed.**

- **Found by:** an independent test of the off-site copy.
- **Showed:** a volume went from 21 to 43 MiB. One that was 58% full failed the restore, whose `partial` folder then kept the side out of disk.
- **Cause:** the copy has bodies and not files, so the test by which an ordinary backup skips files didn't apply.
- **Fix:** `Loader.Adopt` reads the volumes first, and indexes each wanted body that matches its hash where it lies. A restore of either kind that fails in writing removes its partial folders.
- **Cost:** the volumes are read once. The packs are still downloaded.
- **Test:** `TestARestoreUsesTheMailThatTheVolumesStillHave`.
- **Left:** a restore that is killed leaves `partial`, until the next restore.
