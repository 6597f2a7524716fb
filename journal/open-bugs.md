# Open bugs

Independent tests showed these on real processes. The ranks are model-labelled: 1 is the gravest.
Each has a script in [test/known](../test/known/known_test.go), which is expected to fail: `make known BUGS=ID-` runs one.

## Catch-ups, retries and merges
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN15 | A deleted message comes back as its own first attempt, if a script filed the retry and none filed the first |
| 2 | KN11 | A retried delivery ends in two folders for good, if a client moved it before the sides met and only one side ran a script |
| 2 | KN14 | A retried delivery ends twice in one folder, if a twin was renamed there and back before the sides met |
| 2 | MF3 | After a lost disk, deleting the spare of a move between accounts takes the message that the other side has moved again |
| 2 | KC4 | A move to a shared folder and back revives deleted mail |
| 2 | CY2 | The same MOVE on both sides revives mail that one of them then deleted by way of Trash |
| 2 | K9 | A withdrawn UID comes back below UIDNEXT, if its machine is lost with the witness before the sides meet |
| 2 | R11 | A delivery that is crossing at the cut gets three UIDs |
| 2 | R22 | Sides that restart together forget a bad network, and a message gets a third UID |
| 2 | S56 | A large account may never join over a link that keeps breaking |
| 2 | Y4 | Hidden mail that a retry brings can get two new UIDs in one break |
| 3 | CK1 | A retry of lost mail gets 250, and the message stays hidden for a second or more |
| 3 | CT2 | The same bytes, sent again after the retry window, can be lost after a long outage or with a wrong clock |
| 3 | CW1 | A new disk that is current, but not yet safe, refuses IMAP for accounts that lack a body if it is cut off |
| 3 | DC4 | Beside 1.1.0, a repeat that is moved while the sides meet is doubled |
| 3 | CY6 | A side says OK to a change by a promoted UID that only its peer showed |
| 3 | RY2 | The two copies of rival moves home share one UIDL |

## Rollbacks, clones and rebuilds
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | DR1 | A machine that is rolled back within its peer's outage reuses UIDs though it meets its peer before any client, and status says OK |
| 2 | admit | `admit` undoes an acknowledged deletion, flag and new password |
| 2 | O9 | Deleted mail that came back in a gap stays when the right disks return |
| 3 | GR1 | A machine that is restored from an outage quarantines deleted mail, if its peer no longer keeps that |
| 3 | TB1 | A restart in a later outage puts the pair's UIDs beyond a replaced machine's jump |

## Disks and volumes
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | ST9 | A full side that has used its spare room refuses a MOVE to Trash of mail whose body it lacks |
| 3 | RB8 | Status and `verify` exit with 0 after a disk is lost with mail of its own, though `loss` names that |
| 3 | SF3 | `loss` names mail that a restore has brought back |
| 3 | K2 | On a full disk, or with `keep_deleted = 0`, mail that was moved away from a deletion is lost with its mover's disk |

## Deleted, held and purged mail
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN17 | An erased account's folder name can stay in the data folder, and a large store takes over an hour to drop its mail |
| 3 | TB4 | Each purged message leaves a record for good |
| 3 | FF5 | With `--alone`, deleted mail returns to a folder that the peer has shared meanwhile |

## Accounts, logins and quotas
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | CN12 | Behind HAProxy, the sender who comes as a side freezes fails |
| 2 | CN6 | Without `pwdChangedTime`, the right password after a wrong one ends an LDAP user's sessions |
| 3 | AC17 | A user gets no quota warning if the sides pass the level together while they are apart |
| 3 | RK2 | Sides that are apart give one LDAP entry two mailboxes |

## Backups, the off-site copy, imports and exports
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | BK1 | A pair that is restored from off-site has deleted and purged mail again, if one side's copy is older than the other's |
| 3 | import | While both servers take mail, one UID names two messages |
| 2 | OY7 | Restoring a dead side brings back mail whose restored copy was deleted |

## Fleets
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | FL9 | A move holds the list of an account's deleted mail in memory at once |
| 3 | EC4 | While etcd is away, a guest on another pair cannot be revoked by name |

## Waits
| rank | id | what goes wrong |
| --- | --- | --- |
| 3 | CY7 | In an outage, renaming a large new folder takes memory for all its mail, and holds up the account |
| 3 | DP1 | When its peer dies, a dense side's queue adds to the lease |

[The known issues](../docs/known-issues.md) have the other waits, whose tests are in Go.
