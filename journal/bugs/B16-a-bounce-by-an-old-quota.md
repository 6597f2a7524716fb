# B16: just after a partition, a side bounced mail by a quota that had been raised

**Fixed.**

- **Found by:** an independent check of the clients and connectors.
- **Showed:** with `quota.reply = 552`, the operator raised a quota on one side while they were apart. For some 100 ms after they met, the other gave 552 to mail that fitted (D3, D24).
- **Cause:** [B6](B6-lagging-side-bounces.md)'s fix waits for the peer's mail, but account commands cross by themselves. And the second try used the quota of the RCPT.
- **Fix:** before a 552, a lone pair's side hears its peer's commands. Any side then reads the quota again.
- **Cost:** one more round trip before a 552, within the same 2 s. A side that can't carry out its peer's commands gives 452.
- **Test:** the tests marked `Bug B16` (`clients`, `roster`).
- **Attack:** another check had a side bounce by a database's old quota, which its peer had seen raised. A side now gives 452 while the account's line differs from the peer's, or the database can't be read.
  Until either side had listed the change, both still went by their copy. A side now asks the database before each 552, at the cost of one query (`TestNoMailBouncesByAQuotaThatTheDatabaseHasRaised`).
