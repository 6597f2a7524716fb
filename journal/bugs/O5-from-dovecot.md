# O5: `config from-dovecot` shortened autoexpunge, and enforced a quota that Dovecot only counted

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** 7,300 days became 4,095, and a `noenforcing` quota bounced mail. Neither was in the notes.
- **Cause:** a dropped error of `ParseUint`, and settings that were taken without their options or the blocks that override them.
- **Fix:** an age is carried exactly or listed. A quota is carried only if deliveries load its plugin, and no option, later rule or protocol block changes it. The same mistake was in `listen = ::`, mixed socket modes, `lazy_expunge`, Sieve scripts that Dovecot never ran, post-login scripts and submission; each is now left out or named.
- **Cost:** some sites have more to do by hand.
- **Test:** the tests marked `Bug O5` (ops/doveconf).
- **Attack:** the code was read for variants, and none was found.
