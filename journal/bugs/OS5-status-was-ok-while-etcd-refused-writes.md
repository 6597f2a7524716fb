# OS5: status was OK while etcd refused every write

**Fixed.** Rank 3. Found by a review of 43dbbf6a.

- **Showed:** past its quota, etcd answers reads and refuses writes. No account could be locked or added, and status said OK.
- **Cause:** status knew only whether the copies followed the directory, and a side seldom writes.
- **Fix:** each side [tries a write that can't happen](../what-a-level-is-for.md#etcd-refuses-writes), and warns if etcd refuses it.
- **Test:** `TestStatusWarnsWhileEtcdRefusesWrites`.
