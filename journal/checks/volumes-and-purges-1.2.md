# A check of the fixes of disks, erasure and lapsed purges

It began at f9e95afe. Each find was shown at e22d8f97, and at least twice in all. Each control holds.

| id | rank | worse than 2b23a2a5 | what goes wrong |
| --- | --- | --- | --- |
| DS5 | 2 | yes (ST3) | A hung volume that nobody uses stops its side, even the only one. |
| DS4 | 2 | yes (ST5) | A volume that is unwritable for seconds empties the bin. |
| DS3 | 2 | yes (TB4) | One lapsed purge makes a restore drop other deleted mail. |
| DS2 | 2 | yes (TB4) | A backup that was made apart brings purged mail back. |
| DS9 | 2 | yes (ST11) | With a lost roster, an old volume passes as safe. |
| DS8 | 3 | yes (RJ3, TB4) | DA5 shows again once the purge has lapsed. |
| DS1 | 3 | no | A second restart on a full disk opens no port. |
| DS6 | 3 | not run there | Erased scripts stay in the outbox's spare. |
| DS7 | 3 | no | On a full side, `verify` calls mail lost that the peer has. |

## What held
Each was run once.
- **Lapsed purges:** a restore brought back none that was live in the backup, was deleted on either side while linked, was delivered or saved apart, or was under a hold that had since been released. A hold that was set later brings it back, as undelete.md says. A recovery from a lost manifest kept other deleted mail.
- **Volumes that come and go:** two flapped for 35 s on a lone side, under deliveries and collection. All 416 messages ended whole on both sides, and the backup and `verify` passed.
- **A lost roster** healed after a kill, a restore, collection, and a lost volume.
- **A MOVE to Trash on a full side** worked beside 1.1.0, and with a damaged or missing body.
- **An erasure of 20,000 messages**, 9,000 of them deleted: with six kills, with one side at 1.1.0, and before a restore. Another account kept the bodies that it shared, and `verify` passed. An erasure on a full ext4 made room.
- **A start on a disk that was filled once:** five restarts with a backup and a deletion each, a start after a kill, and one after 1.1.0 was killed.

## Leads
- Wrong clocks were not tested. A purge that is stamped far ahead leaves that stamp for good, so `isTooLate` would refuse all of a replaced machine's deleted mail.
- A move of an account with lapsed purges was not tested, nor a rebuild of 1.1.0 from a side that has such a stamp.
- Out of inodes, one refused large message now stops small mail too, which 2b23a2a5 went on taking. The reply and status's first line call the volumes missing.
- After a kill and a start on a disk that is kept full, deleting 10,000 messages got `NO`. D3's limit may cover that.
- A scour is put off for half an hour if the metadata's disk has under 140 MiB free.
- By reading, two crashes around an erasure can leave a list of releases from an older epoch. It is deleted unread, so those bodies would stay for good.
- The log line for an unwritable volume has a whole stack trace in its error.
