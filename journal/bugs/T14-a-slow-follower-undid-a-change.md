# T14: of two `account follow` services, the slower brought an old password back

**Fixed.**

- **Found by:** an independent check of accounts and names.
- **Showed:** One follower copied a new password. The other, whose listing had begun before the change, wrote the old one over it, until the next listing. So too for `disabled`, an alias, and a new account.
- **Cause:** A follower read the directory only after the database, so it took every record for older than its answer.
- **Fix:** It notes the directory's revision before each listing, and leaves a record that has changed since to its next round. If there is such a record to leave, it changes no account's aliases either.
- **Cost:** A change waits one more listing if a command has just changed that account. Both followers need this build.
- **Test:** the tests marked `Bug T14` (`directory`).
- **Attack:** An independent check of the fleet's fixes had a change made and undone within one slow listing, and the slow follower made it again: a disabled account logged in.
  It now looks at every version of the record since its listing began, and not just the first and the last.
