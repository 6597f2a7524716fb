# B20: through nginx, a member who names a shared mailbox gets their own

**A limit:** see [the promises](../../docs/promises.md).

- **Found by:** an independent check of the front ends.
- **Showed:** `AUTHENTICATE PLAIN` with `help` as the authorization identity, and Ann's name and password, opens Ann's own mailbox with OK. No right is widened, but the client works in the wrong account. `help*ann` works.
- **Cause:** nginx drops that identity, and logs in to the server as Ann.
- **Fix:** none was found. These were tried with nginx 1.22.1:
  - *The router refuses, or renames the user.* Its request from nginx is the same, field for field, as for `LOGIN ann`, even `Auth-Method: plain`. It could only refuse every member's own login.
  - *`imap_auth login`.* nginx stops listing PLAIN, but still accepts it. And curl, told to name a mailbox, falls back to a login without one, so it gets the same wrong answer. Clients that are set to PLAIN would be put at risk for nothing.
  - *`pop3_auth` without `plain`.* nginx still accepts `AUTH PLAIN`.

  What is left is a change to nginx, or an IMAP and POP3 proxy of our own.
- **Cost:** none. The documents and the shipped configuration now say which login to use.
- **Test:** `TestThroughNginxOnlyTheLoginNameChoosesASharedMailbox` (`test/postfix`) asserts what does happen. The two logins reach the router as the same request, so no rule of ours can tell them apart.
- **Left:** all of it. `twinbox import imap --master` meets the same, and [refuses](UP2-an-import-copied-the-masters-mail.md).
