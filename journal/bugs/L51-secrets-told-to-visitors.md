# L51: a machine that is refused a link can ask for ticket keys and proofs

**Fixed.**

- **Found by:** reading who answers a topic.
- **Showed:** every topic was answered to any machine with the pair's key, link or none. No Twinbox asks for these two in that way. But the key on a replaced machine's disk could have fetched them, with the real peer still linked and nothing in the log.
- **Cause:** questions with no link share the link's table of topics.
- **Fix:** a `SecretTopic` is answered only over the link.
- **Test:** `TestASecretCrossesOnlyTheLink`.
