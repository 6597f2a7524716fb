# K10: a rebuild forgot its own disk's mail before the peer's had come

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a restored or recovered side had 760 to 880 of its 1,000 messages after its peer died in the rebuild, and no loss was known.
- **Cause:** `Empty` dropped the facts a round before the resupply.
- **Fix:** it sets them aside as *doubted* (`ledger/doubted.go`), and they hold on to their bodies. The verdict that ends the account's rebuild drops them. `resume`, a salvage and a recovery put back those that the peer has not spoken of, but never offer them to a sound peer.
- **Cost:** two more writes for each message that an old disk has, and none for an empty one. A new kind of key, which an earlier release would leave lying.
- **Test:** `TestARebuildThatLosesItsPeerKeepsTheMailThatItsOwnDiskHad`, `gap_test.go` (`stories`), and the simulator, whose excuse for this is gone.
- **Attack:** held on real processes, with either side killed or resumed in a rebuild.
