# K168: one user's COPY fills the stand-in, and others' new mail is lost with the disk

**Open.** Rank 2. No fix has been tried.

- **You see:** Status says that the stand-in is full, so new mail is on one disk, and is lost if that dies.
- **When:** During an outage, a user copies as much mail as the stand-in holds (4 GiB by default).
- **What to do:** Bring the peer back, or give the stand-in more room.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** a COPY lodges bodies that the peer already has, and all accounts share the stand-in's room.
- **A lead:** lodge no body that the peer has confirmed and still keeps, or give each account a share.
- **Test:** its script in test/known, which is expected to fail.
