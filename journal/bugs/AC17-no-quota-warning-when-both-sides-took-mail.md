# AC17: no quota warning came if both sides took mail as the account passed the level

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** 11 of 60 users got none. Sides that passed a level together while apart never sent one.
- **Cause:** Each side filed its own message below the level, and what the peer brings warned nobody.
- **Tried, and undone:** A side compared with the level after its own last mail of the day. That missed the day's last two messages. And a side that was being rebuilt could note the level of an account that was still empty, and then warn again, as `TestARebuildWarnsNobodyAgain` showed once.
- **Tried, and replaced:** A second look, two seconds after a side's own mail. It cured a linked pair, but a partition outlasts it. To keep that look until the sides meet would lose it in a restart.
- **Fix:** The level that the user knows of is a memo in the account, so both sides have it, and 1.2.0 carries it. While the pair is current, the account's home side compares it with each change, a second later, and warns or lowers it.
  Home stands in for the leader: both sides are up then, and home never changes hands. The first memo is written after a side's own mail, so an upgrade or an import warns nobody of what is past.
- **Cost:** One memo for each account that gets mail, if warnings are on, and one read a second of each account that is in use. A quota that is lowered now brings a warning.
  If the sides write an account's first memo at once, the lower may win, and a warning is repeated. On the same day the store keeps one.
  During an upgrade, an account whose home still runs 1.2.0 gets this warning only at its next change after that side is upgraded.
  And 1.2.0 leaves no memo of its own warnings, so an upgraded home may repeat one. On the same day the store keeps one.
- **Test:** `TestMailThatPassesALevelTogetherWithThePeersIsWarnedOf`, `TestALevelThatTheSidesPassTogetherWhileApartIsWarnedOf`.
