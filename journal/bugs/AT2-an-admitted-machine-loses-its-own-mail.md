# AT2: an admitted machine lost the mail that it had handed over

**Fixed,** with K88.

- **Found by:** an attack on the first cure for K88.
- **Showed:** a rolled-back side took a message, and was admitted. Its host then came back on an older copy, and the message was in no folder.
- **Cause:** the admitted machine had dropped its log, and took that copy for sound.
- **What failed:** giving each message the position of the line that made it. What a side has heard is a high-water mark, so later lines made the dropped one count as heard.
- **Fix and test:** K88's, `TestAnAdmittedMachineNoticesThatItsHostIsOld`.
