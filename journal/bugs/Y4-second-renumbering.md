# Y4: hidden mail that a retry brings can get two new UIDs in one break

**A limit.**
[The manual](../../docs/limits.md#2-both-sides-serving-while-apart) describes it. It is the price of [P3](P3-retry-of-hidden-mail.md), and no fix keeps the other promises.

- **Found by:** the review of 101206c, whose guard test it is.
- **Showed:** a side withdraws a UID, shows the message again after a retry, and the peer shows new mail in that folder too. The join then promotes it.
- **Cause:** the message's second UID is issued apart, like any new mail's.
- **Fix:** none is possible. When the retry comes, the side can do only one of four things:
  1. Refuse it. That breaks B9, and the mail stays hidden.
  2. Take it, and go on hiding it. That is P3, and breaks D14.
  3. Show it under the old UID. Clients have been told that it is gone, so that breaks B6.
  4. Show it under a new UID. A client that then visits the peer is told that this one is gone too, however high it is. The join can't know that no client did, as the peer has shown the folder. So it can keep neither UID (B6), and issues a third.

  Nor can the first withdrawal be left out. The side would have to refuse that FETCH, which makes mbsync skip the message for good, or end each session that asks, for the whole outage.
  This takes it that a linked side shows a UID before it has the body. Otherwise its listings would wait for all of the account's bodies, however long the backlog.
- **On a copy-only link** the body comes from the peer, and not by a retry. The proof is the same, but for the first choice: to refuse it leaves the mail on one disk while the sides can talk, which breaks B2.
  A side shows it at once only if the peer says that it has served no client. But it can't know that none will come later: the two histories are the same until then, and the peer must serve that client (B9).
  In the first, hiding it breaks D14 for as long as the network is bad. In the second, showing it costs the third UID.
  So this case is a choice, and not a necessity: a side does go on hiding such mail if its peer has served a client, and could always do so.
- **Cost:** clients fetch that message once more.
- **Test:** `TestARetryOfHiddenMailCostsOneMoreRenumbering` (`stories`).
