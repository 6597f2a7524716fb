# Logins and connectors (2b23a2a5)

Sixteen finds, CN1 to CN16. Each showed at least twice, and holds with its trigger left out. The worst are CN13 and CN1.

- CN1, CN2, CN3, CN10 and CN11 have one root: a listing keeps only the aliases that lead straight to a row. Keeping all would help CN14 too.
- CN4, CN7, CN13 and CN16 are in how a side judges its lines by its peer's listing.
- CN4, CN6, CN14, CN15 and CN16 are new since 1.1.0.

## What was run, and held
Each ran once, but for the fleet.

| run | result |
| --- | --- |
| Postfix 3.7 and HAProxy with the shipped lines, and PostfixAdmin's query on MariaDB. An upgrade from 1.1.0, then kills, pauses, a cut, and a frozen and a stopped database. Odd envelopes and bodies. | 1,234 messages, each once on both sides. None bounced. No right password got 535. It led to CN12. |
| In that run, locks, switches and app passwords on either side, against a model | 337 checks, all right. |
| A fleet of two pairs with LDAP by bind, Postfix, nginx, the router's ManageSieve, and Roundcube over HTTP. An upgrade, a move, outages of LDAP, a dead side. Odd names and passwords, members, masters, app passwords and switches. | Logins were as the manual says. A filter outlasted the upgrade and the move. |
| IMAP, POP3 and ManageSieve sessions by password, app password and master, through a lock, a switch, a revocation, a new password and a removal. Mixed and upgraded. | Of 180 sessions, just the right ones ended. |
| The policy service with 552, through Postfix. Mixed and upgraded. | 552 when linked. 452 apart, without the database, and just after the quota was raised. |
| A removed or renamed name as an alias; an alias that becomes an account | The mail went to the right account. |

## Seen, and not written up
- nginx refuses a POP3 password of 200 bytes with `invalid command`. Over IMAP it works.

## Leads, not tried
- `carryOut` (roster/follow.go) takes the peer's whole line of a database's account. A rename or an accept on a side with an old listing may bring an old password to the other.
- `{CRYPT}!...` is a usual lock in LDAP. It seems to stop neither tokens nor app passwords.
- A side that hangs up on SASL before its greeting, as one that stands by does, may stop Postfix as in CN12.
- In a fleet with `login_by_bind`, a session that gives the new password before the next listing seems to be ended by that listing.
- An address with many a `+` costs three queries for each.
- Not run: HAProxy before IMAP, tokens through Postfix, full domains, and Active Directory.
