# EB: an independent test of the fixes of volumes, full disks, backups and imports

It ran on real processes, at 70ba889f and cc496bff. It covers 4e44c085, f855e1e7, 7ca3f92f, 9f27cd83, b7ee0965, ded818d0, e96d670b and 17efd09c, and the pages DS2 to DS5, DS8, DS9 and DA5.

## Found
Each showed at least twice, and its control holds. EB1 to EB4 were run again at e7f4ea31, and still show.

| id | rank | what goes wrong | 1.1.0 |
| --- | --- | --- | --- |
| EB1 | 2 | A second restore drops the gap that kept a volume's bodies. Mail is lost, and status says OK. | has it |
| EB2 | 2 | An import shares the private mail of a folder that began as a default one. | has it |
| EB3 | 3 | After a new UIDVALIDITY, an import withholds rights, for a false reason. | holds |
| EB4 | 3 | Beside volumes, a restore that loses nothing leaves the pair critical. | holds |
| EB5 | 2 | After a second restart on a full disk, a lone side with a backlog opens no INBOX. | is worse |

## What held
- **Volumes:** the gap is made after a frozen peer, a cut in mid-delivery, a restart apart, with only bodies left to cross, after a restore with no witness, and with a witness or a peer of 1.1.0. Once acknowledged, it stays away after a kill. Two empty folders in a row lose nothing while the witness stays. RB2's script holds.
- **Discarded mail:** the scripts of KC1 and KC2 hold. The bound also holds with only a domain's quota, and after `declare-gone`.
- **The off-site copy:** RB11's script holds. A pack with a damaged head is restored whole. One with a damaged end lacks 1 message of 30, one cut in half 16, and the restore says so.
  A minute of pruning with `--keep 8s`, under load and restarts, gave no false `damaged before`. The warning of an unfinished first copy outlasts a kill, and `--unfollow` ends it. A follower that is refused for another pair's target leaves none.
  Either release follows a mixed pair, and restores the other's encrypted copy.
- **Full disks:** six starts on ext4 that is kept full, by stops, kills and power cuts, lost no mail and undid no expunge. The scripts of DS6 and DS7 hold.
- **Alerts:** RB9's script holds.
- **DS5:** beside a frozen volume the side stays linked, is critical, and serves once its peer stops.
- **DS9:** with a lost roster, an old volume is refused. The right one starts, even after a kill.
- **DS2:** a backup that was made apart brings no purged mail back, and other deleted mail stays. The purge was only seconds old.

## The changes to existing tests
- 4e44c085, f855e1e7, b7ee0965, ded818d0, 17efd09c, and the fixes of DS4, DS9 and DA5 only add tests.
- 9f27cd83 adds an argument to three calls, and lets the test disk rename a file that it had not seen. They are as strict.
- 7ca3f92f gives two rows of `TestJudge` a link of 99 s, which the new rule needs. It adds a row for a young link. That is as strict.
- 696cd029 makes its test stricter.
- DS5's fix turns one assertion round: the side must now stay linked. That follows the new design. That test no longer shows that a side ever leaves the link for a volume.
- 68a9ac72 removes three tests with the lapsing of purges, which it undoes.
- **e96d670b, `acknowledgeLoss`:** as strict. The earlier call makes the same checks of D1 and D30.
- **e96d670b, `couldAsk`:** a little less strict, by reading. It rightly excuses a login while the sides are still apart after an earlier fault. But it asks for a link before the *command*, and has no bound in time. So it also excuses a side that linked after the command and before the login, unless `knows` covers that. Asking for a link before `e.Start` would be tighter.

## Leads, and what was not run
- Discarded mail at 6 MB/s fills a `disk_budget` of 100 MiB before collection runs, even on a linked pair. Six of 170 deliveries to another user were deferred. 1.1.0 does much the same. At 2 MB/s nothing is deferred.
- `backup --check` says that a copy lacks all 30 messages of a damaged pack, where a restore lacks none or one.
- The warning of an unfinished first copy does not name `--unfollow`.
- An import put the source's private mail in an empty folder of that name which was shared here, and the guest read it. That was seen once.
- By reading, `judgeDeleted` (fbb5d488) compares totals. With unequal `keep_deleted` it may be critical too soon, or never.
- Only read: 696cd029, fbb5d488, DS3, DS4, DS8 and DA5. Not tried: a kill in a scour, S3, and three of the four new alerts.
