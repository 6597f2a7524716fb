# L13: a name was reused while the sides were apart, and the new owner's mail went astray in silence

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** After a rename it stayed in the old owner's inbox. After a removal, an `erase` that was run before the sides met took it.
- **Cause:** Nothing made sure that both sides had heard of a rename, and any later `erase` counted as consent.
- **Fix:** A renamed account's old name goes to nobody until the keeper has found that both sides obey the rename, or the peer is declared gone; in a fleet too. The keeper notes when it finds stray mail, and only an `erase` after that counts. On a linked lone pair `erase` has the sides look first, and says what it takes.
- **Cost:** Availability: such a name can't be reused while a side is away. The command waits 15 s, and refuses. Format: `stray` and `warned` in a removal's notes.
- **Test:** the tests marked `Bug L13`. `TestARenameOutlastsWhatASideDidApart` reused the name while apart, and now does so once linked.
- **A replaced machine** notes nothing, so no date of its mail can be trusted. The account records when a late disk last brought mail, and the keeper notes that stamp for as long as the name has no new owner (`late`). After that, any new one makes all the account's deliveries count as stray, even if the new owner has been renamed since. Cost: such an account needs another `erase`, and the warning may be for the old owner's mail.
- **Limits:** a `--file` that the configuration doesn't name is not checked: no server would ever confirm it. A replaced machine that can't reach the pair, but is sent mail, knows of no later rename.
- **Attack:** A clock that was ahead hid stray mail, and so did renaming the new owner. Now a lone side keeps the time at which it lost touch (`<witness>.apart`), and notes it in a removal whose name was reused meanwhile (`unheard`). What it took since then counts as stray, by its own clock. The keeper confirms or empties nothing before it has the peer's notes. A fleet gives a removed name out only once both sides have heard, as after a rename. `--file` with the configured file checks too. Costs: a warning for mail that may be the old owner's after all; in a fleet, no reuse and no erasure while a side is away or can't reach the directory. `erase` on a linked lone pair still takes stray mail, with a notice: status has warned by then, and `TestAccountsChangeUnderLoadAndFaults` requires that one run does it.
  Then: a home side that got late mail before the peer's news of the reuse took it for the old owner's, and erased it. It now asks the peer first (`TestLateMailIsKept...` in `removal`).
