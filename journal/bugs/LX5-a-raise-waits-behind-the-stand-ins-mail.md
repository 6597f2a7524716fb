# LX5: a raise waits behind the side's own appends, so a folder takes a new UIDVALIDITY beside a healthy registrar

**Fixed.**

- **Found by:** an independent test at the limits of memory, disks and lines.
- **Showed:** behind 100 MB of appends on a line of 20 Mbit/s, two or three of three folders took a new UIDVALIDITY.
- **Cause:** petitions shared a connection with appends of up to 4 MiB.
- **Fix:** the registrar has a client of its own, for raises and fences.
- **Cost:** one more idle connection from each side of a lone pair.
- **Test:** `TestARaiseDoesNotWaitBehindAnAppend`.
