# TB4: each purged message leaves a record for good

**Open.** Rank 3. Found by an independent test of de5b2999.

- **You see:** Metadata grows by 95 bytes for each purged message.
- **When:** `mail expunge --purge` is run regularly.
- **What to do:** Expunge without `--purge`.
- **Promise:** B13: metadata doesn't outgrow the mail.
- **Shows:** 15,000 messages are purged. After the retry window, a rebuilt side with no mail has a backup of 1,425 KiB. With 45,000 it has 4.1 MiB, where 1.1.0 has 38 KiB. That is some 95 bytes a message. A nightly `mail expunge --purge` of Junk grows without end, and every rebuild and backup carries it.
- **Cause:** `Purge` (merge/undelete.go) writes a `PurgedBody` note for each body. `PutNote` lets only memos lapse. The note is the purged message's hash, which also stays until the account is erased or moved.
- **1.1.0:** holds. This is a regression, and no page names the cost.
- **Idea:** let the note lapse as a memo does, and keep one stamp for the account: an old disk's deleted mail from before that stamp is past `keep_deleted`, and goes.
- **Its risk:** a note that lapses too soon lets an old disk bring purged mail back (S35). No fix has been tried.
- **Tried, and undone:** [notes that lapse](../deleted-mail-on-both-disks.md#purges-that-have-lapsed). That brought purged mail back, and dropped other deleted mail.
