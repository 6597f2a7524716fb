# FL13: after a restore of etcd, a replaced machine claimed the accounts that had left its pair

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** the old machine ran for 10 s. The real pair of such an account then refused its logins and deferred its mail, for good.
- **Cause:** all that its old copy had, and the new one lacked, counted as taken by the restore.
- **Fix:** a machine that is out of service says nothing. No copy claims anything once its side has reported while linked, or if the snapshot has a later word on the account. See [what the directory knows](../what-the-directory-knows.md).
- **Cost:** a side with no link reports only after a lease.
- **Test:** `TestAnOldCopyClaimsNoAccountThatHasLeftItsPair`.
