# K317: accounts that forward to each other multiply one message

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** five accounts that all forward to each other made 260 redirects of one message, and eight made 3,104.
- **Cause:** a seal stops only a message that has passed this account, so each path counted.
- **Fix:** for a day, an account remembers to which addresses it has sent a message that came by a forward. It sends it to each only once. Five accounts make 20 redirects. The message is known by the digest of what a reader sees. By its Message-ID, a sender could stop the forwarding of somebody else's mail.
- **Cost:** one memo for each redirect of mail that was itself forwarded, and one more read of its body. Other mail costs nothing.
- **Left:** a relay that changes the body at each hop makes each copy a new message. Seals still end each path.
- **Test:** `TestAccountsThatForwardToEachOtherSendAMessageOnOnce`.
