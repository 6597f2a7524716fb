# Open bugs

Independent tests showed these on real processes. The ranks are model-labelled: 1 is the gravest.
Each has a script in [test/known](../test/known/known_test.go), which is expected to fail: `make known BUGS=ID-` runs one.

## Catch-ups, retries and merges
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN15 | A deleted message comes back as its own first attempt, if a script filed the retry and none filed the first |
| 2 | KN11 | A retried delivery ends in two folders for good, if a client moved it before the sides met and only one side ran a script |
| 2 | KN14 | A retried delivery ends twice in one folder, if a twin was renamed there and back before the sides met |
| 2 | KC4 | A move to a shared folder and back revives deleted mail |
| 2 | K9 | A withdrawn UID came back below UIDNEXT |
| 2 | R11 | A delivery that is crossing at the cut gets three UIDs |
| 2 | R22 | A side that restarted forgot the bad network, and joined for 2 s |
| 2 | S56 | A large account's verdict began again on each link |
| 2 | Y4 | Hidden mail that a retry brings can get two new UIDs in one break |
| 3 | CK1 | A retry of lost mail got 250, and the message stays hidden for a while |
| 3 | CK3 | DELETE of a folder with lost mail gets OK, and the folder stays |
| 3 | CT2 | A repeat was lost if the sides were apart for over a retry window |
| 3 | CW1 | A new disk was "current", and yet could not serve alone |
| 3 | DC4 | Beside 1.1.0, a repeat that was moved was doubled |
| 3 | KC5 | Rescued mail loses the flags that the deleting side gave it |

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
| 2 | EB5 | After a second restart on a full disk, a lone side opens no INBOX |
| 3 | RB8 | Status, `loss` and `verify` say OK of a loss that the witness has counted |
| 3 | D71 | A lost body passed for a torn one |
| 3 | K2 | Damaged metadata destroyed mail that was moved away from a deletion |
| 3 | K6 | One flipped bit while the other disk was being replaced destroyed all mail, in silence |

## Deleted, held and purged mail
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN17 | Erased mail stays readable in the data folder |
| 2 | BH4 | `pair reclaim` lifts an account's legal hold, and says nothing |
| 3 | TB4 | Each purged message leaves a record for good |

## Accounts, logins and quotas
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | PR8 | A domain with an umlaut and its `xn--` form count as two: its certificate is never shown, and mail in the other form bounces |
| 2 | CN12 | Behind HAProxy, a frozen side stopped Postfix for a minute |
| 2 | CN6 | One wrong password ended an LDAP user's sessions, and counted twice |
| 3 | AC17 | A user gets no quota warning if both linked sides take mail for the account as it passes the level |
| 3 | RK2 | Sides that are apart give one LDAP entry two mailboxes |

## Backups, the off-site copy, imports and exports
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | BK1 | A pair that is restored from off-site has deleted and purged mail again, if one side's copy is older than the other's |
| 3 | EB3 | After a new UIDVALIDITY, an import withholds the rights to a folder that has only the source's mail |
| 3 | import | While both servers take mail, one UID names two messages |

## Fleets
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | FL9 | A move holds all of an account's records in memory at once, so one large account takes the new pair's server far past its limit |
| 2 | EC6 | After a restore of etcd a rename can't be redone, and new mail goes to a double |
| 3 | EC4 | While etcd is away, a guest on another pair cannot be revoked by name |

## Waits
| rank | id | what goes wrong |
| --- | --- | --- |
| 3 | CK2 | The first listing with STATUS while apart syncs once for each folder |
| 3 | DP1 | When its peer dies, a dense side's queue adds to the lease |
