# K194: a locked account goes on forwarding and sharing

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** after `account lock` and `account passwd`, a thief still got new mail by a forward and by a shared INBOX, and neither command said so.
- **Cause:** a lock stopped only logins.
- **Fix:** `account lock` also sets `no_forwards`, unless it is given `--keep-forwards`. The account's own redirects are then left out, and the mail is kept. The command names the guests, members and app passwords. The field is apart from `lock`, so existing locks stay as they are, and 1.3.0 still obeys a new one.
- **Left:** a side with 1.3.0 goes on forwarding, also after its upgrade, until the lock is repeated.
- **Test:** `TestALockStopsTheUsersForwardsAndNamesWhatElseGivesMailAway`.
