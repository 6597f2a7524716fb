# RB5: the status of a fleet whose etcd had lost its data was OK

**Fixed.** Rank 2.

- **Found by:** an independent test of status, the alerts and the runbook.
- **Showed:** `OK: 0 of 0 pairs`, with exit 0.
- **Cause:** The worst health of no pairs is OK.
- **Fix:** A directory with no pair is an error, for `status --fleet` and the console.
- **Cost:** A fleet's status is UNKNOWN before its first `pair add`.
- **Test:** `TestAFleetWhoseDirectoryIsEmptyIsNotOK`. The console's part has none.
