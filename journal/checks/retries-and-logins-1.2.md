# SB: regressions in accounts, logins, retries and pauses (4d05fbe8 and 6b427e51)

## What was run
- **1,200 random stories of one delivery**, with retries, aliases, `+Folder`, scripts, moves, copies, deletions and folder changes around one partition, at 4d05fbe8.
  Each ran on 1.1.0, on the new release, on a mixed pair, and with an upgrade during the partition. The two sides always ended the same. The mixed pair doubled or revived mail in about 15 where 1.1.0 did not (SB1).
  On the new release alone a dozen ended with one copy fewer than on 1.1.0. Those read as a retry or a second alias that now counts as the same message.
- **Accounts added on both sides:** SB2 and SB4. One password on the new release held, and so did an admitted new machine. Two passwords, with no later change, were locked on both sides in 10 of 10 meetings.
- **Pauses and starvation** of a lone and a linked side, in four rhythms: SB5.
- **A purge beside a peer that freezes:** SB3, which 6b427e51 no longer has.
- **Rival moves**, one of them to another account, through pauses and a kill, also beside 1.1.0. None hung or stayed refused. Only the replies were judged.
- **Upgrades with LDAP and PostgreSQL:** SB6 and SB7. A mixed pair with ids kept its sessions, and took a new password.

## Only read
"Count held and damaged mail as on one disk", "Let the sound side judge a snapshot's mail", the fixes for quotas, and COPY in parts. No restore was run.

## Leads
- `status` and `verify` under steady load, now that both ask the judge of safety.
- Mail in quarantine is a handoff, so it may keep `Domains.Passing` true for good. A full domain would then never get 552.
- `account add` on both sides during a rotation of the pair's key should lock as in SB2.
- A MOVE to another account behind a backlog now gets `NO [INUSE]` after 2 s.
