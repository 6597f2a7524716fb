# RJ4: a new machine counted as safe before it had the last logins

**Fixed.** Found by an independent test of the record under load.

- **Showed:** each machine was replaced in turn, the second as soon as status said OK. `account last-login` then said `never`.
- **Cause:** a side first asked its peer 10 s after its start, and status didn't wait for that.
- **Fix:** a side that starts without the file fetches the peer's times on its first link, and saves them. It is not caught up until then.
- **Not chosen:** the same on every link. Each restart would wait for all accounts' times to cross.
- **Cost:** they now cross during a rebuild, in at most a tenth of its time, and not after it.
- **Left:** a side that was only down still gets the latest within 10 s of its catch-up.
- **Tests:** `TestLastLoginsOutlastBothMachinesInTurn`, `TestANewBookIsUnfilledUntilItHasSavedThePeers`.
