# L6: a replaced machine waited for ever if one of its accounts had moved or been removed

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** its status said "leave it running" for good, with no account and no reason.
- **Cause:** the host turned down, in silence, what the directory didn't give it.
- **Fix:** it takes everything. A moved account's mail is then [named](L5-late-mail-of-a-moved-account.md), and a removed one's shares that account's fate.
- **Cost:** none.
- **Test:** `TestAReplacedMachineHandsOverMailOfAnAccountThatHasMoved` (`fleet`).
- **Attack:** read, and its test repeated under load; it held.
