# S90: a rebuild's percentage stood still while large accounts crossed

**Fixed.**

- **Found by:** `TestStatusShowsARebuildsRecordsAdvancing`, in 1 of 244 runs.
- **Showed:** status went from 0% to 66%, and then to the end, in a rebuild of over a minute.
- **Cause:** it counted only whole accounts. The three cross side by side, so the first may join late.
- **Fix:** each extract counts once the peer has taken it. It counts as 256 messages, where small ones fit some 350, so an account's last quarter still comes at once.
- **That was only half.** The test still failed, in 1 of 40 runs. Status went by the side with more left, and the new side said that it had all of its own records left until its first account had joined. Now it goes by the sound side, if there is one.
- **Tests:** `TestStatusShowsOneLargeAccountAdvancing`, `TestARebuildsRecordsAreCountedByTheSideThatSendsThem`. The one that found it then passed 147 runs of 147.
