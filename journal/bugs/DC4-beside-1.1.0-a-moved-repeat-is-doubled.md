# DC4: beside 1.1.0, a repeat that was moved was doubled

**Gone.** It needed a peer with 1.1.0, and 1.3.0 links with none. Its code and its tests are deleted.

- **Found by:** an independent test of the fixes to the core.
- **Showed:** apart, side a took mail, and the user deleted it. Over a retry window later b, on 1.1.0, took the same bytes, and the user moved them to Work. After the meeting Work had the message twice.
- **Cause:** 1.1.0 rescued the moved message from the tombstone, and a filed it anew under another identity.
- **Fix:** beside 1.1.0 a side leaves such a message to the peer's rescue. If the peer's disk is lost first, it does that itself, as for any rescue.
- **Not chosen:** parting nothing beside 1.1.0 loses a repeat that nobody has moved. Filing it under the rescue's identity gives the sides facts that differ in their UIDLs, which no merge settles.
- **Cost:** as in 1.1.0, the rescued copy doesn't answer for the repeat's retries.
- **Left:** it is still doubled if b's user moves it after it has crossed, and before the tombstone has. A narrow link that is cut in between shows that on real servers: INBOX and Work both have it.
  By then a has filed it anew, and 1.1.0 can't be kept from its rescue. Side a could only delete its own copy again, which a user may have kept in place of the other. That would risk a loss to cure a double, so it was not built.
