# PR10: `config from-dovecot` carried a quota that the userdb overrode

**Fixed.**

- **Found by:** an independent test of `config from-dovecot`.
- **Showed:** mail bounced at 10 KiB, where Dovecot allowed 5 MiB.
- **Cause:** `varies` looked only in blocks for a protocol or an address.
- **Fix:** it also reads each database's `default_fields`, `override_fields` and `args`, so `autoexpunge` is covered too. The query of SQL or LDAP can't be seen, and gets a note.
- **Cost:** any quota field there keeps the whole quota from being carried.
- **Test:** `TestASettingThatTheUserDatabaseOverridesIsNotCarried`.
