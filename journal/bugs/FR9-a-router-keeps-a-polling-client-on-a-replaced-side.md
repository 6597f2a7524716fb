# FR9: a router keeps a polling client on a side that has been replaced

**Fixed.**

- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Showed:** a client that polled each second stayed on a replaced side, and saw no new mail.
- **Cause:** the router ended only sessions that had been quiet for 2 s.
- **Fix:** after 5 s it has the others leave too, each after its present commands. See [Leaving a router](../leaving-a-router.md).
- **Test:** `TestAClientThatIsNeverQuietLeavesAReplacedSide`.
