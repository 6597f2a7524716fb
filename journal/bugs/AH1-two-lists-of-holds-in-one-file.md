# AH1: with a database, a legal hold kept both servers from starting again

**Fixed.** Rank 1. It was never released.

- **Found by:** reading, in a search for the files beside the witness.
- **Showed:** After `account set --legal-hold`, a side with a database called `<witness>.holds` damaged at its next start.
- **Cause:** The list of legal holds was given the name of the file in which a listing keeps its holds, and each overwrote the other.
- **Fix:** The list is `<witness>.legal-holds`.
- **Test:** `TestALegalHoldAndAListingsHoldOutlastARestartTogether`.
