# RE6: on the side that stayed up, each recipient and login waits behind the account changes that its peer fetches

**Fixed.** Rank 2. Found by an independent test of a pair under load and faults.

- **Breaks:** D16: no command to a healthy server waits over 3 s. The limits excuse only a wait for the client's own account.
- **Shows:** while side b is stopped, a domain of 100,000 accounts gets a new quota. Then b starts, on a link of 2 Mbit/s. On side a, RCPT and LOGIN for unchanged accounts of another domain wait 7 to 8.5 s. At 8.5 s they are refused, which breaks D15 too.
  At 10 Mbit/s one delivery waited up to 2 s, and twenty pipelined recipients 4.4 s. docs/promises.md says that new mail for INBOX waits for nothing.
- **Cause:** until its first round on a link is over, a side asks its peer about each name (`Roster.askAbout`, internal/accounts/roster/gate.go).
  That question shares one stream with the round's answers (`Calls.send`, internal/replication/peer/calls.go). Each of those lists 16 buckets in one frame, however large, and the question waits behind it.
- **1.1.0** does not have it: there RCPT doesn't wait, and LOGIN waits 2.5 s. It came with the gate, the fix for AC5.
- **Fix:** a side remembers the sum of its peer's digests at their last round. If the first answer on a new link has the same sum, the peer has no news, and no client asks anything.
  Where both have news, a round asks for as many buckets as make 200 entries or take 250 ms, and for one at least.
- **Cost:** more calls for a large round. One bucket is still one frame, and a peer with 1.1.0 still asks for 16.
- **Test:** `TestASideAsksNothingOfAPeerThatHasNotChanged`.
