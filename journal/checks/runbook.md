# Trying the runbook

The tests run every command as one user, and without systemd. An operator does neither. So we followed the pages as written, on two
emulated machines (QEMU, Debian 12, systemd 252), each with a second disk at `/srv/twinbox`. There were some thirty messages and no load:
this tried the steps, and says nothing of time.

| page | tried |
| --- | --- |
| Deploy | Steps 1 to 5, with the unit as shipped: ports 24 and 143, STARTTLS, a 54 MB message, `kill -9`, a reboot, and a missing disk, which stops the start. `systemd-analyze verify` is silent, and `security` gives 1.5 of 10. |
| Upgrade | The same protocol, and a later build that was given another protocol number. |
| A long outage | A reboot of one side, and a cut with both sides read. `inspect` listed both promotions. |
| Replace a disk | An empty disk, the wrong disk and back, and `resume`. |
| Restore | Backups, also from the other machine; deleted mail; one server; the other side's backup, which is refused at the start; both disks lost; an export. |
| Migrate | On one machine without systemd: Dovecot 2.3 with the page's master user, twice. |
| Grow | Under `twinbox up --pairs 2`: move, rebalance, drain, remove and add. |

Not tried: Postfix and Prometheus beside the unit (they have tests of their own), and going back across a disk format.

## What didn't work
- **A whole server could not be restored as the page said.** Root takes the backup, so the server's user can't read it; and what root restored, the server
  couldn't open. Root now gives the files to the owner of the data folder.
- An import over `imaps://` from a server with its own certificate could say only "use of closed network connection". It now gives the reason.
- `restore account --folder` with a misspelt name restored nothing, and called that success.
- After `twinbox resume`, UIDVALIDITYs changed twice: at the override, and when the empty peer joined, as neither disk was then whole. That is safe,
  but clients fetch everything twice, and the pages had promised once. They now say so.
- After a start on the wrong disk, the right one waits for its peer too, since the witness has moved on. That is safe as well, and now on the page.
