# SB7: after an upgrade, a new password in a database without ids stops that account

**A limit.** Rank 2. Found by an independent test of the fix for L41.

- **Breaks:** D15 and D62. Also D36: a bad configuration should stop a start.
- **Shows:** a pair on 1.1.0 takes its accounts from SQL, with no `id` column. Side a is upgraded. It starts, and status says OK. A user changes her password. Both sides now refuse her logins, and defer her mail.
- **Cause:** `Record.MayBeAnothers` (internal/accounts/auth/auth.go): without ids each new password is a hold. That is meant, and docs/databases.md says so. But only `config check` is said to tell the operator.
  The upgrade's page asks for that check. Neither it nor the changelog names `names_never_reused`. With LDAP and no id, the upgraded side refuses to start, and names the setting.
- **1.1.0** takes the new password.
- **Idea for a fix:** have status warn from the first listing without ids, and name the setting in the upgrade's page and the changelog. The script passes once status warns.
- **Outcome:** that a database without ids needs `names_never_reused` was decided with L41. The changelog now has the step, and what happens without it. Status has no warning until the first hold, which it names with its cure.
- **Why no cure:** without ids, a listing after a new password is byte for byte that after a row was made again for somebody else. To let the first in lets the second read the old owner's mail. Only the operator knows which it can be, and `names_never_reused` is that word. Nothing is lost: the mail is deferred.
