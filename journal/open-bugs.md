# Open bugs

Independent tests showed these on real processes. The ranks are model-labelled: 1 is the gravest.
Each has a script in [test/known](../test/known/known_test.go), which is expected to fail: `make known BUGS=ID-` runs one.

## Catch-ups, retries and merges
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN15 | A deleted message comes back as its own first attempt, if a script filed the retry and none filed the first |
| 2 | KN11 | A retried delivery ends in two folders for good, if a client moved it before the sides met and only one side ran a script |
| 2 | KN14 | A retried delivery ends twice in one folder, if a twin was renamed there and back before the sides met |
| 3 | CW1 | A new disk was "current", and yet could not serve alone |
| 3 | DC4 | Beside 1.1.0, a repeat that was moved was doubled |

## Rollbacks, clones and rebuilds
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | DR1 | A machine that is rolled back within its peer's outage reuses UIDs though it meets its peer before any client, and status says OK |
| 2 | admit | `admit` undoes an acknowledged deletion, flag, revocation and lock |
| 2 | O9 | Deleted mail that came back in a gap stays when the right disks return |
| 3 | GR1 | A machine that is restored from an outage quarantines deleted mail, if its peer no longer keeps that |
| 3 | TB1 | One restart in an outage put the pair's UIDs beyond a replaced machine's jump |

## Disks and volumes
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | ST9 | A full side refuses a MOVE to Trash if it lacks the body of any one of the messages, so most clients can't delete there |
| 2 | KN10 | A server that is restarted on a full disk opens no port, though it holds 113 MiB in reserve |
| 3 | DS1 | A second restart on a full disk opens no port |
| 3 | DS6 | An erased account's scripts stay in the outbox's spare |
| 3 | DS7 | On a full side, `verify` calls mail lost that the peer has |

## Deleted, held and purged mail
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN17 | Erased mail stays readable in the data folder |
| 2 | BH4 | `pair reclaim` lifts an account's legal hold, and says nothing |
| 3 | TB4 | Each purged message leaves a record for good |
| 3 | TB6 | While deleted mail crosses, `restore account` refuses, and status counts no mail on one disk |

## Accounts, logins and quotas
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | Q17 | A pair that is restored with an old account file gives a name's new owner the old owner's mail |
| 2 | PR8 | A domain with an umlaut and its `xn--` form count as two: its certificate is never shown, and mail in the other form bounces |
| 2 | CN12 | Behind HAProxy, a frozen side stopped Postfix for a minute |
| 2 | CN6 | One wrong password ended an LDAP user's sessions, and counted twice |
| 2 | CN8 | The old owner's token opened the mail of a name's new owner |
| 3 | AC17 | A user gets no quota warning if both linked sides take mail for the account as it passes the level |

## Backups, the off-site copy, imports and exports
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | BK1 | A pair that is restored from off-site has deleted and purged mail again, if one side's copy is older than the other's |

## Fleets
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | FL9 | A move holds all of an account's records in memory at once, so one large account takes the new pair's server far past its limit |
| 2 | FL12 | A renamed guest on another pair is listed under their old name, and their right can't be revoked by the name that they have |
| 2 | DF7 | A restore of etcd gives a name's new owner the first one's mail |

## IMAP, POP3 and Sieve
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | DW1 | Five of the operator's patterns defer an honest message for good |
| 3 | DW2 | An honest table voids a user's script, and its redirect is lost |
