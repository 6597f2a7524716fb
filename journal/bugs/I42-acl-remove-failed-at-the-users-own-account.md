# I42: `acl remove -A` failed at the user's own account

**Fixed.**

- **Found by:** [timing each feature at two sizes](../checks/sizes.md), with the manual's own example.
- **Showed:** `twinbox acl remove -A --folder '*' --user bob@example.org` took the rights away, but exited with 1, and said "the owner always has all rights" of each of Bob's folders. So did `acl set` for a domain.
- **Fix:** a command for many accounts passes the user's own over. One that names that account is still refused.
- **Test:** `TestAUsersRightsAreRemovedFromAllAccounts` (test/clients).
