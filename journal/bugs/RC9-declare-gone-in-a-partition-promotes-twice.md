# RC9: `declare-gone` in a partition gives a message two new UIDs

**A limit.**

- **Found by:** an independent check of clients' records.
- **Showed:** a message was UID 1, then 16783362 after the declaration, and 16783363 once the link was back.
- **Why it stays:** the declaration must clear what the peer may have shown, as it says that the peer will never tell. If the peer has shown the folder after all, the join must promote what was shown apart. To leave out either would let a client miss mail.
