# J9: one message with many keywords stopped a restore for good

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** `restore account` failed at a message with over 16 KiB of keywords, in every run. The rest of its folder never came back.
- **Cause:** an import, or two sides that are apart, can give a message more than a client may. A restore lifted the folder's limit, but not the message's.
- **Fix:** it lifts both.
- **Cost:** none.
- **Test:** `TestAMessageWithManyKeywordsStopsNoRestore` (test/clients).
