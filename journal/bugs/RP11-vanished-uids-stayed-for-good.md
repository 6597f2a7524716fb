# RP11: a large folder that was emptied in an outage kept a record for each message

**Fixed.**

- **Found by:** an independent test of replication.
- **Showed:** of 100,000 deleted messages, 91,808 vanished UIDs stayed on each side, and went to each new disk.
- **Cause:** each verdict drops at most 8,192, and an outage's deletions have one verdict.
- **Fix:** if more are left, the folder leaves a reminder, and upkeep drops the rest, as many at a time.
- **Cost:** none. A folder that 1.1.0 has left so is pruned after its next change.
- **Test:** `TestAFolderThatIsLeftAloneForgetsTheUIDsThatVanishedInAnOutage`.
