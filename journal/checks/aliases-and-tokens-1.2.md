# Check DA: the fixes of accounts, aliases, tokens and deleted mail

An independent test, on real processes, at 026e7636. It read the fixes for CN1 to CN16, LF1, LF2, Q17, F14 and RJ1 to RJ3.
Each find holds with `--control`, and was also run on 2b23a2a5 and on 1.1.0. DA4 ran on 1.1.0 only in a form with no leftover date, and showed there even so.

## Finds
| id | rank | what goes wrong | comes from |
| --- | --- | --- | --- |
| DA2 | 1 | In a fleet's upgrade, an alias is tied to its old mailbox for good | the fix for CN1 |
| DA4 | 2 | One leftover date in LDAP keeps the sessions of old passwords | the fix for CN6 |
| DA5 | 2 | A replaced machine brings purged mail back | the fix for RJ3 |
| DA1 | 2 | In a fleet, the old owner's token opens the new owner's mail | a rest of CN8 |
| DA8 | 2 | A second owner's token opens the restored first account | a rest of CN8 |
| DA9 | 2 | A list skips a member who waits for `account accept` | a rest of CN11 |
| DA3 | 3 | A rename shuts tokens with no `iat` out for a day | the fix for CN8 |
| DA6 | 3 | After a restart, an older listing counts as the later | the fix for CN7 |
| DA7 | 3 | An upgrade forgets LDAP passwords that have no date | since 1.1.0 |

## What held
- **A lone pair's indirect aliases,** through an upgrade from 1.1.0 one side at a time, `set`, `remove`, `restore`, `rename`, a new machine with the database away, and a turn.
- **A fleet's indirect aliases,** through a move there and back, `passwd`, `remove`, a turn, `restore`, becoming a list, being lost, and becoming a name.
- **The old owner's token** opens nothing on a lone pair with a database, after `account accept`.
- **LDAP with a policy for only some users:** a new password ends the others' sessions too.
- **A replaced machine** finishes, and doubles nothing, beside accounts that were erased, reused, renamed, moved, or moved and back. Nor does it revive mail that was undeleted, has expired, or was purged after its deletion there.
- **Its 3,100 deleted messages** crossed though the host was killed and its peer was down. It waited for both disks, and all could be undeleted after a lost disk.

## Not run
- Postfix and HAProxy (CN9, CN12), and faults under load.
- LF1, LF2, Q17, F14, CN14, RJ1 and RJ2 were only read.

## Leads
- Seen once: with the database away, `account restore` brings back an indirect alias that the table has since lost. Its mail gets 250.
- Seen once, and not on a second run: a pair lost its oldest deleted mail while its disk was near 75% full. That is likely the stated limit.
- `binCopy.match` pairs records by their order. With two deletions of one id, `CorrectBinned` may overwrite the first with the second, even under a hold.
- `Roster.about` sends only the database's lines. A side that has just returned may not hear that a shared mailbox's alias was turned, until its first round ends.
- A follower with 1.1.0 beside a new one should mark aliases of aliases as lost at each listing.
- Two LDAP replicas that don't share `pwdFailureTime` give the sides different dates for good.
