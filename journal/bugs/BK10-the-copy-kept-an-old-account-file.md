# BK10: the off-site copy kept the old account file once its link was replaced

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** after `sed -i` on the link, a restored pair lacked new accounts and took old passwords.
- **Cause:** the link was resolved once, at the server's start. A missing file was passed over.
- **Fix:** it is resolved in each round, and the stamp has the inode. A point without the account file says so: status doesn't count it, and the check and a restore exit with 1.
- **Cost:** none.
- **Test:** `TestTheCopyFollowsALinkToTheAccountFile`.
