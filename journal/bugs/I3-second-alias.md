# I3: a second alias passed for a retry

**Fixed.** It is [X6](X6-second-alias.md).

- **Found by:** the review of 101206c.
