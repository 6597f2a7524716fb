# FH3: a restore of etcd takes the real stand-in away from the survivor

**Fixed.**

- **Found by:** an independent test of a fleet that heals itself.
- **Showed:** etcd was restored from before a change of stand-in, and a host was lost with it. Ten messages stayed with the real stand-in, and status said OK.
- **Cause:** the survivor's agent followed the restored order at once, and dropped the stand-in that it had.
- **Fix:** a host reports the pairs whose streams it has, and whose orders don't name it. The healer makes it their last stand-in, until they have read it. So does a `lost` stand-in that comes back.
  While such a host is silent, an agent keeps it in its side's settings, so the guard holds until it is read or `lost`. See [last copies](../last-copies.md).
- **Left:** [BV6](BV6-a-lost-stand-ins-streams-are-locked-by-a-change-of-keys.md).
- **Test:** `TestAStandInThatARestoreHasTakenOutOfTheOrderIsRead`, `TestAStandInThatKeepsStreamsUnaskedStaysInTheOrderUntilItIsRead`, `TestASurvivorKeepsASilentStandInThatItsOrderHasLost`.
