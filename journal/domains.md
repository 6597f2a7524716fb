# Domains, and what is added to a quota

The review of 50b7ed17 found no notion of a domain: six new users of one landed on two pairs and could not share, and at 96% of a quota a user heard nothing.
The rejected options below were judged from the code, and not run.

## Certificates
Choosing by the names inside each certificate would need no table, but a renewal could then change which file serves which name, and a handshake would have to read them all.
So the names are written out, as in Dovecot's `local_name`, and a handshake reads only its own two files.

## The pattern
It travels in the request's account, and not as "all, but only these". A server that doesn't know patterns therefore finds no such account, where one that ignored a filter would have expunged everybody's mail.
Sessions are chosen by the command, as such a server would report none, and no error. Only `*@domain` is taken: a bare `*` is one slip away from all accounts.

## One pair for a domain
Routing by the domain's record would make one write move thousands of accounts' owner at once. Instead only commands read it, and each account moves by the rules that it always had.
The price is that an account can be elsewhere, as after a rename. That loses nothing, and `domain list` shows it. No role in etcd has to change.

## A domain's quota
| the sum | verdict |
| --- | --- |
| A stored counter | Every delivery of the domain would write one key, and it would need a merge rule for partitions, rebuilds and moves. |
| Added up at each delivery | A read of each account of the domain. |
| Added up on a timer | Mail would bounce by a stale sum, and an idle server would work. |
| **In memory, told by each step** | The peer's changes, rebuilds and moves are steps too, so it needs no rule for them. A start reads each member once. |

A delivery gets, as its account's quota, what the others have left. So the check stays in the core, under the account's lock, where a retry is recognised first.
`BenchmarkDelivery` gives 0.65 to 0.75 µs for that and one note, in a domain of 100,000 accounts, on one core of a busy machine. [Whole deliveries and starts](checks/attack-domains.md) were measured later.
Deliveries to several accounts at one moment can each take the last room. Reserving it would need undoing for every refusal and retry.

The sizes are in the configuration, beside `quota.default`. In the directory they would have left a lone pair without them.

## Warnings, once for the pair
A note in the account, "warned at 80%", doesn't help in a partition: both sides would send before either had the other's note.
So a warning has the same bytes all day on either side, and the rule for an MTA's retry makes them one. With no date it would be once in a retry window,
but after a lost disk that window never ends, and the user would never be warned again. A partition over midnight UTC can give two.

The step that files a client's mail compares the usage before and after. If every step did, a rebuild, an import or a move would look like an account filling up.
We first read it before and after the whole call, which had the same fault whenever the call waited ([G40](bugs/G40-a-rebuild-warned-users-again.md)).
Subtracting the message's size from one reading misses a level that two deliveries pass together.

Grace and room in Trash are Dovecot's: one test runs the same dialogue against both. Both are off unless set, so that an upgrade changes no limit, and `config from-dovecot` writes Dovecot's default of 10%.
