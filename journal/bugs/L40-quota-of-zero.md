# L40: A quota of 0 became the default, and mail bounced

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** After a move from Dovecot, users who had been exempt from the quota got 552.
- **Cause:** 0 stood for both "none of its own" and "no limit".
- **Fix:** [A value of its own](../unlimited-quota.md), and `--quota unlimited`.
- **Test:** `TestQuotaRulesMeanWhatTheyDoInDovecot`, `TestARowWithAQuotaOfZeroHasNoLimit` and `TestACommandExemptsAnAccountFromTheDefaultQuota` in test/accounts.
