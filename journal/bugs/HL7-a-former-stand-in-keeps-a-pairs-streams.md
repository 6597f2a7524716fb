# HL7: a former stand-in keeps a pair's streams for good

**Fixed.**

- **Showed:** A host keeps sealed files of a pair that it no longer stands in for. No erasure reaches them.
- **When:** The pair has changed its stand-in. They hold mail only if the sides had yet to drop it there.
- **Found by:** [a reading](../checks/hosts-and-healing.md).
- **Cause:** the agent only stops admitting the pair.
- **Fix:** the sides [drop their streams](KL13-erased-mail-stayed-in-the-last-stand-in.md) at the last stand-in, and the healer waits for that. The agent then deletes the heads that are left, and never a stream that has not been dropped.
- **Left:** a host that was away when the pair left it.
- **Test:** `TestAFormerStandInKeepsNothingOfAPair` in test/agent.
