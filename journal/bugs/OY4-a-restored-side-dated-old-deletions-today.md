# OY4: a restored side dated old deletions today

**Fixed.** Rank 3. 1.1.0 has it too.

- **Found by:** an independent test of the operator's tools.
- **Showed:** after `restore server` from an old backup, `undelete --deleted-since 2h` brought back mail that had been deleted long before, and had expired.
- **Cause:** a rebuild keeps what its old disk has and the peer has not. With no tombstone, it dated that deletion at the rebuild.
- **Fix:** such a record says that it is `Presumed`. `--deleted-since` leaves that mail, says so, and exits with 1. Any other condition still finds it. If the peer has the real record, that counts, as before.
- **Not chosen:** dating it a retry window earlier. A copy's tombstone goes sooner than that.
- **Cost:** tag 18 in a record of the bin. Those that 1.1.0 has made bear no such mark.
- **Test:** `TestARebuildsTimeIsNotTakenForADeletions`. The finder's script holds once it allows that exit status.
