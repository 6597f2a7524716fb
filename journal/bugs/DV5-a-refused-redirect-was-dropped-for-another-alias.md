# DV5: a refused redirect was dropped if another alias's copy had been deleted

**Fixed.** It holds for mail that is filed once both sides have this release.

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** the relay refused support@'s redirect after the user had expunged sales@'s copy in Sales. The log said `filed_in_inbox=true`, and the account had no mail.
- **Cause:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md). `EndPost` took that copy for the one in INBOX.
- **Fix:** `EndPost` names its copy as any filing does, also beside an only copy of 1.3.0's. The log says `filed_in_inbox=false` if a client has deleted the delivery's copy in INBOX.
- **Test:** `TestARefusedRedirectGoesToINBOXWhateverBecameOfAnotherAliasesCopy`.
