# OY6: `restore account` took mail from an abandoned copy, even for a name's new owner

**Fixed.** Rank 2.

- **Found by:** an independent test of the operator's tools. 1.1.0 has it too.
- **Showed:** a pair was restored on one machine to before kim was added. Another person got that name, and so that key. `restore account` gave them the first one's mail, from side b's last point.
- **Cause:** `addPeersMail` didn't ask whether the pair had been restored since that point, as `restore server` does.
- **Fix:** it leaves such a point out, and says so with its time.
- **Cost:** mail that only that point has needs `--at`.
- **Test:** `TestAnAccountGetsNoMailFromACopyThatARestoreHasAbandoned`.
