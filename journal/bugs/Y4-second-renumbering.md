# Y4: hidden mail that a retry brings can get two new UIDs in one break

**Open.** It is the price of [P3](P3-retry-of-hidden-mail.md).

- **Showed:** a side withdraws a UID, shows the message again after a retry, and the peer shows new mail in that folder too. The join then promotes it.
- **Cause:** the message's second UID is issued apart, like any new mail's.
- **Fix:** none. The old UID can't return, as clients have been told that it is gone. A new one can't be spared the promotion: the side can't know how far its peer has numbered,
  and however high it goes, a client that has since visited the peer has forgotten that UID, and would never ask for it again. So either the message stays hidden or it may be renumbered.
- **Cost:** clients fetch that message once more.
- **Test:** `TestBugY4...` (`node`), which is expected to fail.
