# FH7: `host stop` takes the stand-in of a pair that is apart

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** side a's host was then lost, with 10 messages that had no second copy.
- **Cause:** the stop was refused only if just one side was up.
- **Fix:** it is refused while any of the pair's mail may be on one disk, or the stand-in is unread.
- **Cost:** a stand-in's host can't be stopped while one of its pairs catches up.
- **Test:** `TestTheStandInOfAPairThatIsApartIsNotStopped`.
