# I30: an import lost flags, or a message's end, at an odd FETCH

**Fixed.**

- **Found by:** [trying odd sources and accounts](../checks/attack-site.md).
- **Showed:** A description in two responses lost its flags, and a message whose literal was announced too short came cut off, both with exit 0. With the UID apart, `body[]`, `RFC822`, no space before a literal, or a blank line, no message came.
- **Cause:** Each response was taken by itself, and the body only under one spelling.
- **Fix:** Neighbouring responses for one message are joined. A stray word after a body makes the message unreadable.
- **Noise:** a line that is no response, such as a script's warning, is passed over. One that ends in `)`, `}` or `"`, or holds the start of a response, still fails its folder: it may be the rest of a message, or hide a folder.
- **Test:** test/clients/import_gaps_test.go.
