# What the level of status is for

**The problem.** Some twenty steps of the runbooks wait for OK. A review of 43dbbf6a showed that any user could keep a fleet from it ([HS1](bugs/HS1-any-user-could-make-status-warn.md)),
and that OK did not mean that a side may be stopped ([HS2](bugs/HS2-status-was-ok-while-failover-was-broken.md)), or that accounts can be changed ([OS5](bugs/OS5-status-was-ok-while-etcd-refused-writes.md)).

## Levels and notes
Every finding was put to one question: can a user or a panel cause it, while servers and replication are sound?

| | |
| --- | --- |
| Now notes | A broken script. Each hold that a database's answer causes. A row with no usable name, password or quota, or one that is listed twice, renamed or retired. A hash that costs too much. An erasure that is pending. |
| Keep their levels | Accounts that are set aside, differ, are in quarantine or half imported. A database that is away, or lists nobody. A line that is bad or missing in a side's own file, which its peer may not share. Mail that no account has, or that is on two pairs. All that follows a restore of etcd. |

A share of accounts on hold above which notes become a warning was rejected. Deleted rows pile up until somebody removes their accounts, so every site would pass it in the end. The alert `TwinboxAccountNotes` is for that.

Each new finding used to need a field, a line in the judge, a metric, an alert and some JavaScript, and the last three were often forgotten (RB9). Now a part of the server gives `Monitor.AddFindings` a function, and the rest follows.

## The routers' path
| option | why not, or why |
| --- | --- |
| Servers write their own addresses. | A pair's role in etcd may not write its record, a restore drill would take the real pair's traffic, and behind NAT a server doesn't know them. |
| Only the fleet's status calls both sides. | It sees firewalls and `admin.allow`, so it is done. But a pair's own status and the alerts would stay blind. |
| Each side calls itself. | `admin.allow` may lack its own address, and many a NAT can't turn a call back. Both would be false alarms for good. |
| **Each side compares first.** | An address that is its own, at a port that it listens on, needs no call. It calls any other, and takes a router that is following it as proof. |

A pair's key doesn't tell its sides apart, so `/readyz` now names the side and the machine. The first draft listed the machine's interfaces, which the shipped unit forbids.
Left: a side can't see a firewall before itself, and for other ports than the admin's a call shows only that something listens.

## etcd refuses writes
Asking for alarms needs a right that a pair's role may lack, and misses a role that has lost its own. Waiting for a real write to fail takes five minutes, or for ever on an idle pair.
A transaction that can never hold, with a write in it, is refused under an alarm and otherwise changes nothing. It does pass through etcd's log, so a fleet spaces them to ten a second in all.
