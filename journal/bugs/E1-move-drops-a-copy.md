# E1: moving an account deleted one of two copies that a client had put in one folder

**Fixed.**

- **Found by:** the simulator.
- **Showed:** simulator seeds 410042697 and 410061705, "a move changed what clients see". The new pair's other side deleted a message as the copy reached it.
- **Cause:** [K5](K5-copies-by-rank.md)'s rule drops a delivery's double unless a client has moved either copy. A move doesn't carry that history, so on the new pair both looked as they were filed.
- **Fix:** a delivery that comes with its account is marked `MaybeMoved`, and the rule leaves it alone.
- **Cost:** a flag in each such message's record (tag 43). A side whose build doesn't know the tag still applies the rule.
- **Test:** the tests marked `Bug E1` in `merge` and `lab/sim`.
- **Attack:** moves between pairs held. But the same history is missing where a client's move crosses as a passage, ahead of its deletion. If the link ended between the two, and a client
  of the peer deleted the same copy, the other copy in that folder was dropped too. A passage now sets the mark, and a tombstone keeps it.
