# US1: after both sides have moved, the off-site copy stops, and status says OK

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** after two drains the follower copied nothing more, and the row `off-site copy` was gone.
- **Cause:** the follower had fixed addresses. That a pair is followed was only in a file of each data folder, which no seed or rebuild carries.
- **Fix:** `--admin` takes a pair's name, and the follower then has the sides' addresses and keys from the directory. Each side asks its peer whether that is followed, and then warns until it is too. We weighed having each side tell the follower where its peer is. That needs no credential for etcd, but fails if both move while the follower is down, and at each change of keys.
- **Left:** a follower that is given addresses still stops when both have changed, with a warning. A survivor of 1.3.0 can't pass the word on.
- **Test:** `TestTheOffSiteCopyFollowsAPairAndIsNotForgotten`.
