# L13: a name was reused while the sides were apart, and the new owner's mail went astray in silence

**Partly fixed.**

- **Showed:** After a rename it stayed in the old owner's inbox. After a removal, an `erase` that was run before the sides met took it.
- **Cause:** Nothing made sure that both sides had heard of a rename, and any later `erase` counted as consent.
- **Fix:** A renamed account's old name goes to nobody until the keeper has found that both sides obey the rename, or the peer is declared gone; in a fleet too. The keeper notes when it finds stray mail, and only an `erase` after that counts. On a linked lone pair `erase` has the sides look first, and says what it takes.
- **Cost:** Availability: such a name can't be reused while a side is away. The command waits 15 s, and refuses. Format: `stray` and `warned` in a removal's notes.
- **Test:** `TestBugL13...`. `TestARenameOutlastsWhatASideDidApart` reused the name while apart, and now does so once linked.
- **Left:** After a removal, stray mail is told by its date, so a difference between the clocks hides what came within that time (`TestBugL13MailForANewOwnerIsNoticedWhateverTheClocksSay`). Refusing the name, as after a rename, would cure that, but `remove` and `add` are promised to work while apart. Commands with `--file` check nothing.
