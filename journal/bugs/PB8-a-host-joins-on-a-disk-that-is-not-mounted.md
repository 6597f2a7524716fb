# PB8: a host joins on a disk that is not mounted

**Fixed.**

- **Found by:** an independent test of other projects' bug reports against this one.
- **Showed:** `host join` took a bare mount point. The mail landed on the system disk, and at the next boot the disk covered it.
- **Cause:** nothing compared the file systems. The first cure only warned.
- **Fix:** a new volume on the state's file system is refused, unless `--system-disk` says that it is meant. A host on loopback, which is a trial, needs no such word.
- **Test:** `TestNoMailLandsOnABareMountPoint`.
