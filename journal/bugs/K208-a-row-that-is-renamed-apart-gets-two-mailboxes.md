# K208: a row that is renamed while the sides are apart gets two mailboxes

**Open.** Rank 2. No fix has been tried.

- **You see:** One side defers a new user's mail, the other lacks some of it, and `account rename` refuses.
- **When:** A lone pair is apart. The row was added and renamed, and one side never saw its first name.
- **What to do:** Rename no new row during an outage. Nothing is erased: `twinbox export --key` saves either mailbox.
- **Found by:** a trial of the manual's limits on real processes.
- **Cause:** each side makes a new account's key from the name that it first sees. It is [RK2](RK2-sides-apart-give-an-entry-two-mailboxes.md)'s cause, whose page has two cures that failed.
- **Test:** its script in test/known, which is expected to fail.
