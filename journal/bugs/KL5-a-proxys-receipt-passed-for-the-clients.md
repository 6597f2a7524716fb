# KL5: through HAProxy, a pipelined POP3 QUIT deleted mail that the client never got

**Fixed.**

- **Found by:** a trial on real processes of what [B1](B1-quit-deletes-unsent-mail.md) had left.
- **Showed:** messages of 20 KB to 3 MB were deleted when 6 KB had reached the client.
- **Cause:** QUIT waited for TCP's receipt, which behind a proxy is the proxy's.
- **Fix:** there the only proof is a command that has waited for the mail. So a connection with a PROXY header is not offered PIPELINING, and a QUIT that had come before the last message's last line left deletes nothing, and says so. A router behind a load balancer tells the server (`XPROXIED`), so the rule is written once.
- **A trap:** TLS reads ahead. Three commands in three records are in neither the kernel nor the session's buffer, so `hasInput` reads through the stream as well. And a router's receipts come as lines too, which first passed for commands that had waited.
- **Cost:** behind such a proxy a client that obeys CAPA takes a round trip for each command. One that sends RETR and QUIT together all the same gets its mail again.
- **What no server can see:** a client that is not offered pipelining, doesn't wait for its mail, and yet sends QUIT only after the proxy has taken all of it. Its packets are those of a client that has waited. An independent test (PV6) showed that a gap of 1 ms between RETR and QUIT is enough on loopback, and that mpop loses nothing with pipelining on, off or automatic.
- **Test:** `TestBehindAProxyOnlyAQuitThatHasWaitedForTheMailDeletes`. `TestOnlyALoadBalancerCanSayWhoTheClientIs` required the deletion, and requires the refusal and then a deletion.
