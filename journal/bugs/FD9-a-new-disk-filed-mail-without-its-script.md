# FD9: a new disk beside a healthy peer took a large account's mail without its script

**Fixed.**

- **Found by:** an independent check with Postfix and routers under faults, shown on real processes.
- **Showed:** an account had 64,000 messages and a `redirect`. While side b was rebuilt, two of five deliveries there got 250, went to INBOX, and were never forwarded.
- **Cause:** the delivery waited half a lease for the account, dropped that error, and then found no script.
- **Fix:** it asks the peer which scripts are in force ([peerscripts.go](../../internal/replication/replica/peerscripts.go)). With the same, or none, it goes on. Otherwise it waits out its 3 s for the account, and gets 451.
  To defer without asking would have refused the mail of every large account, with or without a script, which breaks D15. To send scripts ahead of the snapshot would need a second way for them to cross.
  A server without ManageSieve asks too, as scripts can be imported. It first waited only 250 ms for the answer, and the story failed now and then on its narrow link.
- **Cost:** a round trip for a delivery to an account that has yet to be rebuilt. Beside a peer with 1.3.0, which doesn't answer, a server with ManageSieve defers all mail for an account that takes over 3 s to come (MV7). We kept that: the MTA can go to the peer, and a guess would lose redirects.
- **Left:** with no peer at hand, an old or empty disk still files by the scripts that it has, as D15 and D26 say. So does a server without ManageSieve beside 1.3.0, or before its link is up.
- **Test:** `TestANewDiskFilesByTheAccountsScriptOrDefers`.
