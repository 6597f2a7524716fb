# CY4: a remembered SORT left out promoted mail

**Fixed.** 1.1.0 has it too.

- **Found by:** an independent test of scripts and clients.
- **Showed:** a session sorted a large folder in a partition, and heard of one more message. After the promotion, SORT gave 1,025 of 1,026 messages.
- **Cause:** to place new mail, `reuse` in internal/frontend/imap/order.go drops the UIDs that have gone. A promoted one still names its message until the session is told.
- **Fix:** a SORT that has both new mail and such a UID starts afresh.
- **Cost:** that one SORT takes as long as a first one.
- **Test:** `TestARememberedSortHasPromotedMail`.
