# J33: a clone of an idle side deleted production mail

**Fixed.**

- **Found by:** [a test of the rules for spares](../checks/attack-drills.md).
- **Showed:** a side was cloned with its witness, and no mail changed afterwards. A message was expunged on the clone, which then linked at the next break.
- **Cause:** a side heard how far its peer's disk had got only with an account's changes. So the clone lacked nothing, and was the present disk.
- **Fix:** an idle side already syncs once a minute, to save when it last heard its peer. Heartbeats now carry the count of syncs, and the rules for spares go by that. It costs a few bytes, and no sync.
- **Not taken:** raising `PeerSeq` itself. An unused copy of an idle side would then be rebuilt, with a jump of the UIDs, though it has lost nothing.
- **Left:** a clone from the last minute of a link, or the last two if the peer then crashes. And one that was made while the sides were apart, and arrives first: that is just what a moved machine looks like.
- **Test:** `TestACloneOfAnIdlePairDeletesNothing` (`stories`), and a row of `TestWhichMachinesASoundSideLinksWith`.
