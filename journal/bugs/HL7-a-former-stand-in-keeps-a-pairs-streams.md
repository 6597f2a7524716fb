# HL7: a former stand-in keeps a pair's streams for good

**Open.**

- **You see:** A host keeps sealed files of a pair that it no longer stands in for. No erasure reaches them.
- **When:** The pair has changed its stand-in. They hold mail only if the sides had yet to drop it there.
- **What to do:** Once status is OK and `host drain` has ended, stop that host, and delete the pair's folder in its `stand-in/own`.
- **Found by:** [a reading](../checks/hosts-and-healing.md).
- **Cause:** the agent only stops admitting the pair.
- **A lead:** delete on an order, as for seeds (`Order.Drop`). That no order names the host is not enough: a restored directory, or `host lost` for one that returns, would then delete what may be the last copy.
- **Test:** `TestAFormerStandInKeepsNothingOfAPair` in test/agent, which is expected to fail.
