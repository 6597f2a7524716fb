# AC5: a restarted side let a locked user in while other changes were crossing

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** With 20,000 changes to fetch, each login waited 2.5 s and then succeeded. Status said OK.
- **Cause:** A timeout counted as no news.
- **Fix:** [The gate](../accounts-gate.md). The side asks about that one name. Status and `/readyz` say that it is catching up.
- **Cost:** An account that has changed gets "try later" on that side until the round is through.
- **Test:** `TestOnlyNamesWithNewsWaitForALongRound`, `TestSilenceOnALinkIsNotTakenForNoNews`.
