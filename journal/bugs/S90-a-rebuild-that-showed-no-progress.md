# S90: a rebuild's percentage stood still while large accounts crossed

**Fixed.**

- **Found by:** `TestStatusShowsARebuildsRecordsAdvancing`, in 1 of 244 runs.
- **Showed:** status went from 0% to 66%, and then to the end, in a rebuild of over a minute.
- **Cause:** it counted only whole accounts. If two of the three end within the same second, it shows only two figures.
- **Fix:** each extract counts once the peer has taken it. It counts as 256 messages, where small ones fit some 350, so an account's last quarter still comes at once.
- **Test:** `TestStatusShowsOneLargeAccountAdvancing`, which has only one account.
