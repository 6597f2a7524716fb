# LF2: a cut in a restored pair's rebuild gives the old owner's mail to a name's new owner

**Open.** Rank 2. Found by an independent test of 16c0294e.

- **Promise:** D29, as in Q17. That page says that it remains only if the backup has no mail of the new owner. Here the backup has some.
- **Shows:** a name has had a second owner. The pair is set up again from a backup, on a, and its first account file. The link breaks for 3 s while the empty b is being rebuilt. Side a holds the name. Side b gives the first owner's mailbox the new id, and keeps it so after the link is back. There the new owner logs in and reads the old one's mail. Status warns that the lines differ.
- **Cause:** `laterOwners` (internal/accounts/roster/successors.go) waits only while `Linked && Rebuilding && !Current`. A cut ends the wait. It then looks in a store that lacks most accounts, and finds no later owner. The line is the database's from then on, so nothing looks again.
- **1.1.0:** not run. It has no such guard, so this is a gap in the fix, and no regression.
- **Idea:** if the wait ends while this side's disk is still not current, return an error, as `errNeverMet` does. The next listing then tries again.
