# RZ2: An account with over 1,024 short messages in a row can never be moved

**Fixed.** Rank 2. Found by an independent test of the record of a fleet with a large account, at bb528ba6.

**Promise.** D34: accounts move between pairs while their mail flows. It takes only plain use.

**How it shows.** A healthy fleet. An account gets 1,500 messages of under 400 bytes, one after another, as from a monitor or an import.
`account move` never ends. It says `is waiting: ...: the peer sent a malformed frame of bodies`, and each retry fails alike, also after restarts of the new pair.
With 1,000 such messages it ends at once, and so it does with 1,500 of 700 random bytes. No mail is lost, and the old pair goes on serving.
`pair drain`, `rebalance` and `domain keep` make the same moves, so that pair can't be emptied.

**Cause.** `Ferry.Pack` (internal/replication/bodysync/ferry.go) makes one frame of each run. `Store.Plan` (internal/storage/body/sweep.go) bounds a run by 512 KiB, and not by its count.
So records of under 512 bytes as stored give a frame of over `maxIDs` (1,024), which `frame.valid` refuses in `Ferry.Store`. The pair's own link is safe, as it asks for 1,024 at most.
`sendDeleted` (internal/fleet/move/deleted.go) packs deleted mail in the same way. That part was read, not run.

**1.1.0** has it too.

**Fix.** `Pack` cuts each run into frames of at most 1,024 bodies, for live and deleted mail alike. Only the sender changes, so the new pair may run 1.1.0. It costs nothing.

**Test.** `TestAFerryCarriesMoreShortBodiesThanAFrameHolds`.
