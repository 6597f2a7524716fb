# LO1: a line from before the upgrade took later changes along

**Fixed.**

- **Found by:** an independent test of the log's new lines.
- **Showed:** a message was read on 1.1.0 in an outage, and copied and marked after the upgrade. The mark crossed first, as in RP10.
- **Cause:** such a line has no version, and travelled with the message as it was by then.
- **Fix:** while such lines are unsent, a message's first change keeps the version before it, and they travel with that.
- **Cost:** some bytes in those records.
- **Test:** `TestLinesFromBeforeTheUpgradeTakeNoLaterMarkAlong`.
- **Left:** what 1.1.0 did can still overtake 1.1.0's own lines, and its lines about rights or scripts take later ones along.
