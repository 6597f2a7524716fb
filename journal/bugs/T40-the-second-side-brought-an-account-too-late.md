# T40: an account that only a pair's second side knew bounced, or opened empty, once the pair had joined a fleet

**Fixed.**

- **Found by:** [following the runbook](../checks/attack-accounts-apart-and-joining.md) from one pair to two, while the database got a new row.
- **Showed:** side a was in the fleet, and its file was imported. Side b, still a lone one, gained an account and took mail for it. After its restart the name got 550.
  With ids in a database, and `account follow` started before that restart, the user got an empty INBOX. Status was critical both times, but only if the account had mail.
- **Cause:** only a pair's first start marked it as joining, and the first side ended that once its own accounts had a place. So the second side neither waited nor claimed.
- **Fix:** each side's first start sets the mark, and it ends only when all that both sides have brought has a place.
  The two sides can now claim one account at different revisions, and `--assume` withdrew only one such claim, which an older test caught.
- **A second fix:** until side b was restarted, side a still bounced a name that was added only to b's file. So the mark now also lasts until both sides have announced their keys, or the peer is declared gone.
- **Cost:** a side that dies while its pair joins keeps the whole fleet from bouncing any name. Status says so.
- **Test:** `TestAnAccountThatOnlyTheSecondSideToJoinKnowsKeepsItsMail` (`test/accounts`), and `TestASideEndsNoJoinWhileItsPeersAccountsLackAPlace` and `TestAPairIsJoiningUntilBothSidesHave` (`internal/fleet/directory`).
