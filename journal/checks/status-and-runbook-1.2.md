# A check of status, the alerts and the runbook

An independent test of bb528ba6, on real processes. It found RB1 to RB11. Each showed at least twice, and each control holds.

## What held
- **Trusting the first OK.** 64 repairs in a row, on alternate sides, with and without volumes, over a link of 30 Mbit/s. Each began as soon as status said OK after the last.
  They were an empty disk, a new machine, a restore, a lost `MANIFEST`, an older copy, a disk that turns up late, a lost volume and a lost disk of metadata.
  Each side alone then had all live mail, and `undelete` listed all deleted and held mail. These steps were too quick to show RB1 and RB2.
- **The upgrade** from 1.1.0, back again and forward again, with holds, renames, a domain's lock, a purge, backups and 1.1.0's follower. The new command works with the old server.
  Status names a user's script that is now refused, and `config check` an operator's.
- **volumes.md,** with the server as a user of its own and the commands as root: add, retire, copy, lose, restore, and back to none. A lost volume that turns up gives its mail back.
- **off-site.md,** in the same way: a side that died with mail, and a whole pair with a new key and `--at`.
- **second-pair.md,** and a change of a fleet's key.
- **go-back.md** with Dovecot: odd folder names, UIDs, flags, subscriptions and a renamed account.
- Status is critical for a data folder with no inodes left. A failed witness stops its server. With the system's disk full, a lock from the peer is obeyed, and status warns.

## Seen, and not written up
- The row `a new disk here` says "keeps every UID" for the only sound disk in a rebuild. Replacing that lost 25 of 30 messages. That is within D58's limit, but the row could say "would lose mail".
- If both disks are replaced while the follower is down, status forgets the off-site copy, and says OK. It does warn between the two.
- A follower whose folder is emptied still failed 8 s later, for want of `incoming`.
- A side with no writable volume refuses APPEND, but says 200 to `/readyz?own`, and `twinbox_ready` is 1.
- `status --fleet` is OK while the directory has wrong ports for side b.

## Not tried
- RB1 with `restore server`, or with `bodies` as a mount point.
- The console in a browser: its code was only read. HAProxy itself: RB4 asks what it would.
- The changelog's steps for SQL, LDAP, OAuth and fleets. The .deb, systemd and containers.
- set-aside.md, bad-network.md, migrate.md, and the steps for two people's mail.
