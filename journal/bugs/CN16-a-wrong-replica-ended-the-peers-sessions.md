# CN16: a wrong replica on one side ended the sessions on the other

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** Side b's replica lost rows for a while, and most sessions on a ended.
- **Cause:** Its holds were from the later listing, and counted before a's own hurried one had ended.
- **Fix:** The peer's line ends sessions only once this side's listing has failed, or has had 5 s.
- **Cost:** Beside a database that hangs, a session outlasts its password by those 5 s. A listing that takes longer still lets the peer's line end sessions.
- **Test:** `TestThePeersLaterListingEndsOnlyTheSessionsThatItsLineEnds`.
