# BV3: a stand-in that was lost while frozen was never read

**Fixed.** The rule was in no release.

- **Found by:** an independent test of the fix of FH3, on real hosts.
- **Showed:** a stand-in's host was frozen, and given up with `host lost`. It woke with the only copy of ten messages, and never said so.
- **Cause:** its watch of the directory had not broken, so it took the new order for one that had waited for it to be read.
- **Fix:** only an order that has had it as the last stand-in lets it go, and only if the agent has been alive and awake since. After any other it names the streams that it has.
- **Left:** [BV6](BV6-a-lost-stand-ins-streams-are-locked-by-a-change-of-keys.md).
- **Test:** `TestAStandInThatWasLostWhileItsAgentWasFrozenIsRead`.
