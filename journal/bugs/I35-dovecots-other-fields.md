# I35: some of Dovecot's quota and login fields were passed over

**Fixed.**

- **Found by:** [trying odd sources and accounts](../checks/attack-site.md).
- **Showed:** With `userdb_quota_rule2=*:storage=0` or `userdb_quota_storage_size` an account had the default quota. With `check_client_fp`, `nologin:default` or `allow_nets:default` it logged in. `config check` only noted them.
- **Cause:** Only the first rule, and the fields of Dovecot 2.3, were known.
- **Fix:** The quotas and the suffix are obeyed, and a line that asks for a client's certificate lets nobody in. No Dovecot 2.4 was run to confirm its names.
- **Test:** internal/accounts/auth/quota_test.go and login_fields_test.go.
