# Q7: a new machine gave a new account the key, and so the mail, of a renamed one

**Partly fixed.**

- **Showed:** ann was renamed to anne. Side b's machine was replaced as the runbook says, with the account file, and `account add ann` was run there before it had linked. After the meeting the new Ann's password opened Anne's mailbox,
  Anne's own did not, and the new Ann's mail was in it. Status said OK.
- **Cause:** only the history knew that the name had had an owner, and a new machine has none. So `add` gave the first key again, and the meeting took it for a new password of that key.
- **Fix:** `add` and `rename` count the keys in the file too. If the file is too old for that, the meeting sees an `add` that is later than the key's rename or removal, drops it and logs an error.
  Until it has met its peer, a new machine defers the mail of accounts that were added on it.
- **Cost:** a new pair's first side defers the mail of accounts from `account add` until the second has started, or it is resumed. If both sides add an account while apart, the second after the first has renamed or removed it, the second's line is dropped.
- **Test:** `TestBugQ7...` (`cmd/twinbox`).
- **Left:** with a file that is older than the account, a new machine that has been resumed files the name's mail with the renamed account, if its peer comes back after all. It logs that. The test is expected to fail.
  It must take mail, as it has been told that there is no peer, and no key may be random, as both sides may be given the same command. And the meeting goes by the two commands' dates, so it misses an `add` whose clock was behind the rename.
