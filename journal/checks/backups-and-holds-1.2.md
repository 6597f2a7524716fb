# An independent test of legal holds, undelete, backups and restores

Holds, undelete and the command line were tested at 083610a4, and backups at 2b693c91. The finds are BH1 to BH8.

## What held
- **Load.** Two runs of 55 s on two pairs, with `keep_deleted` at 0 and at 14 days: 4,838 acknowledged deliveries, deletions of three kinds, 26 finished moves, and 16 kills, cuts and pauses. No message was lost. The held accounts lost none after each disk was replaced in turn, and two runs of `undelete` doubled none.
- **Moves.** Holds and deleted mail outlast three moves, and `pair remove` then passes. `--discard` obeys the owner's hold, which outlasts one release of the copy.
- **Erasing.** It is refused for a renamed account under a hold, also after `declare-gone`. `keep_removed` spares a live account that has a lone removal's key.
- **Undelete.** On a linked pair no guest got mail through a reused name, a shared parent, a renamed INBOX or a shared `NAME (recovered)`.
- **Export.** `--deleted` has all the mail of folders with long and odd names.
- **Values.** Empty values of `--no-flag`, `--encrypt-to` and switches are refused, as is a file with no keys.
- **Off-site.** Held mail comes back with a restored pair, also from a partition or a rebuild. The copy mends after all packs, parts, catalogs or points are deleted. Unmounting the target for 4 s does no harm. A missing account file fails the check and the restore.

## Leads
- `--no-flag keep,x` is one keyword, so it takes every message. So does a keyword of 300 bytes.
- `--legal-hold --release-legal-hold` together release. By reading, `account set --pair` may be repeated, as its placeholder is not in `subjects`.
- Under a hold, `export --deleted` has a message once more for each time that it was undeleted. The load runs had 19 doubles in exports, which were not traced.
- "Mail on two pairs" now names a copy with only deleted mail or a folder. Its step 2, `restore account`, then fails with "holds no mail".
- `pair remove --gone` gives up a held account while one side is still running, as a side without its peer doesn't answer.
- After `pair remove --gone`, `account erase` of one of that pair's removed accounts was still waiting for it at 25 s.
- An emptied account file is copied off-site and restored with exit 0, though status warns of its names.
- Not tried: buckets and locks, pruning while a point is unread, the backup of a replaced machine, imports under a hold, and a fleet with 1.1.0 in it.
