# EC4: while etcd is away, a guest on another pair cannot be revoked by name

**Open.** Rank 3. FL12's second fix had brought it.

- **You see:** DELETEACL gets `NO [UNAVAILABLE]`.
- **When:** The guest is on another pair, and etcd is away.
- **What to do:** Revoke the `former:` entry that GETACL shows.
- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** DELETEACL got `NO [UNAVAILABLE]`.
- **Cause:** The entry went only by `former:KEY`.
- **Tried, and undone:** a revocation took the `former:` entry whose key was made for that name. That can be another person's (EE2). Revoke `former:KEY` instead.
- **Test:** its script in test/known, which is expected to fail.
