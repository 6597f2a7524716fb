# K317: accounts that forward to each other multiply one message

**Open.** Rank 2. No fix has been tried.

- **You see:** One message arrives dozens of times.
- **When:** Five or more accounts all forward to each other.
- **What to do:** Use one alias for the group instead.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** `cameBack` (internal/frontend/sieve/seal.go) stops only a message that has this account's seal, so each path counts. Five accounts make 260 redirects, and eight 3,104.
- **A lead:** remember for a day which Message-ID an account has forwarded to which address.
- **Test:** its script in test/known, which is expected to fail.
