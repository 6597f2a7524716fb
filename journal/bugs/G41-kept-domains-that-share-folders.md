# G41: a move between kept domains that share folders held up every plan

**Fixed**, before any release. No mail was at risk.

- **Found by:** [the attack on domains](../checks/attack-domains.md).
- **Showed:** with `sharing.between = "all"`, an account shared a folder with one of a domain that is kept on its pair. `domain keep` or `account move` for it failed, and then so did every `rebalance` and `domain keep`. Each error recommended the other's command.
  A `domain keep` that was stopped while it moved accounts that share folders didn't resume either. And `rebalance` and `pair drain` left kept domains' accounts out of their counts.
- **Cause:** the partner was refused, but the first account's move stayed under way. A plan begins by finishing such moves, and takes over none that has partners.
- **Fix:** such a move is called off. A plan goes on with a group that is on its way to the pair that keeps its domain.
- **Left as it is:** a drain doesn't know of sharing when it chooses pairs, so it may choose two for such domains. It then stops, and names them.
- **Tests:** `TestDomainsThatShareFoldersMoveOnlyTogether`, `TestKeepingADomainResumesAmongAccountsThatShareFolders`.
