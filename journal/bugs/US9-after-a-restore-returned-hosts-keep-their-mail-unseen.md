# US9: after a restore with no survivor, hosts that come back keep their mail, and nothing says so

**Fixed.**

- **Found by:** an independent run of a fleet of hosts, by the manual.
- **Showed:** a pair lost both hosts, and was restored with a new key. The hosts came back with the mail since the backup. It stayed there, and status said OK.
- **Cause:** a hand-over needs the pair's key.
- **Fix:** [FH17](FH17-a-lost-host-with-an-old-key-was-silent.md)'s. `pair adopt` takes as former the hosts that both the pair's record and their own last reports name.
- **Test:** `TestAnAdoptedPairKnowsItsFormerHosts`, and FH17's.
