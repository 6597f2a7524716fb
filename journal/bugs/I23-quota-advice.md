# I23: the import's advice on quotas was wrong

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** It offered a domain's quota to each user, called an equal quota different, and said nothing of an unlimited user who got the default here.
- **Cause:** It took every quota root for the user's, compared after rounding, and looked only at limits above 0.
- **Fix:** The user's is the first root that isn't named as a shared one. A difference under 1 KiB is none. It also notes an account that is full here.
- **Test:** `TestAnImportAdvisesOnTheUsersOwnQuota`, against Dovecot.
