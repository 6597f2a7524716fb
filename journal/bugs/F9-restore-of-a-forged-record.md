# F9: a pair that was broken into reached other pairs through `account restore`

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** A forged removal got the pair another's password hash, or had another pair delete or open a victim's mail.
- **Cause:** The restore stored whatever account the pair's own record held.
- **Fix:** A removal leaves the account's hash under `seal/`, where no pair can write, and a restore refuses a record that differs. A hash, so that no password outlasts an erasure.
  An earlier release left no seal. Its account is read from etcd's own history, just before the removal. If that is compacted, it comes back with its mail, but locked and with no members or aliases; the command names what the record claimed, and exits with 1.
- **Cost:** Format: `seal/`. An account that an earlier release removed, more than an hour or so ago, needs `account passwd` after its restore, and its members again. Its aliases come back only from a database.
- **Test:** the tests marked `Bug F9` in `test/fleet` and `directory`; `TestAPairCanNotWriteAnAccountByWayOfARestore`.
- **Attack:** With no seal the pair could still forge the account's own password, an unused alias, or a former member. That is what the history and the lock end.
- **Second attack:** A side on 101206c drops the fields that it doesn't know when it notes a removal, so the hash differed, and an honest restore was refused for good. The seal now holds those fields itself (`TestAnEarlierReleasesNote...`). The way through the history was read, and nothing was found.
- **Third attack:** A restore and a second removal by 101206c's commands leave the first removal's seal, and an honest restore was refused for good. A seal now counts only for the removal that wrote it (`TestASealOfAnEarlierRemoval...`).
- **Fourth attack:** That rule was read against each writer of `seal/` and `former/`, a restored snapshot and a copy made key by key. It held: where the revisions differ, etcd's history or the lock decides.
