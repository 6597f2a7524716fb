# Open bugs

Independent tests showed these on real processes. The ranks are model-labelled: 1 is the gravest.
Each has a script in [test/known](../test/known/known_test.go), which is expected to fail: `make known BUGS=ID-` runs one.

## Catch-ups, retries and merges
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN15 | A deleted message comes back as its own first attempt, if a script filed the retry and none filed the first |
| 2 | KN11 | A retried delivery ends in two folders for good, if a client moved it before the sides met and only one side ran a script |
| 2 | KN14 | A retried delivery ends twice in one folder, if a twin was renamed there and back before the sides met |
| 2 | RP5 | When one side has pruned a tombstone and the other has not, the same mail sent again and retried across a partition ends twice in INBOX |
| 2 | RP4 | Large messages start again from their first byte on each link, and share it, so a link that is reset now and then never carries any of them |
| 2 | LO3 | A script of over 32 KiB overtook a revocation |
| 3 | RP11 | A large folder that is emptied while the peer is down keeps a record for nearly every message, long after the retry window |
| 3 | CL8 | While the peer is away, renaming a new folder changes its MAILBOXID |
| 3 | CT2 | A repeat is lost if the sides were apart for over a retry window |

## Rollbacks, clones and rebuilds
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | DR1 | A machine that is rolled back within its peer's outage reuses UIDs though it meets its peer before any client, and status says OK |
| 2 | admit | `admit` undoes an acknowledged deletion, flag, revocation and lock |
| 2 | O9 | Deleted mail that came back in a gap stays when the right disks return |
| 3 | K87 | A resumed or rebuilt side keeps tombstones for good |
| 3 | GR1 | A machine that is restored from an outage quarantines deleted mail, if its peer no longer keeps that |
| 3 | TB1 | One restart in an outage put the pair's UIDs beyond a replaced machine's jump |

## Disks and volumes
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | ST3 | A hung volume goes unnoticed unless small mail is being written to it: large deliveries hang while status says OK and `/readyz` says ready |
| 2 | ST5 | A volume that has turned read-only still counts as free room, so its side defers all mail with status OK, and deleting mail frees nothing |
| 2 | ST11 | With `volumes`, one emptied or deleted log, or a deleted `volumes.json`, keeps a side down until an operator accepts it, where it should heal by itself |
| 2 | KN13 | After a volume was away for three seconds, a lone side's backups lack all of its mail, though clients read it |
| 2 | ST9 | A full side refuses a MOVE to Trash if it lacks the body of any one of the messages, so most clients can't delete there |
| 2 | SS1 | On a full pair `account erase` frees nothing: it waits for the catch-up, and the catch-up waits for room |
| 2 | KN10 | A server that is restarted on a full disk opens no port, though it holds 113 MiB in reserve |
| 2 | OP6 | Erasing a large account holds all its records in memory at once, on both sides, and takes them far past their limit |
| 3 | PC1 | After a crash, moves to Junk stand that the Junk hook never hears of |

## Deleted, held and purged mail
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN17 | Erased mail stays readable in the data folder |
| 2 | BH4 | `pair reclaim` lifts an account's legal hold, and says nothing |
| 2 | TB2 | An upgrade leaves deleted mail on one disk, and status says OK |
| 3 | OP8 | Status sends the operator to `twinbox quarantine` for a removed account, and that command says that there is no such account |
| 3 | TB4 | Each purged message leaves a record for good |
| 3 | TB6 | While deleted mail crosses, `restore account` refuses, and status counts no mail on one disk |

## Accounts, logins and quotas
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | Q17 | A pair that is restored with an old account file gives a name's new owner the old owner's mail |
| 2 | PR8 | A domain with an umlaut and its `xn--` form count as two: its certificate is never shown, and mail in the other form bounces |
| 2 | LF1 | An account that both sides have with one password is still locked, if one side's first password was another |
| 2 | LF2 | A cut in a restored pair's rebuild gives the old owner's mail to a name's new owner |
| 3 | AC13 | `/api/status` names accounts to a caller with no token, while a new machine is kept from linking |
| 3 | AC17 | A user gets no quota warning if both linked sides take mail for the account as it passes the level |
| 3 | PR11 | A token, certificate or age key with a byte order mark is refused for a wrong reason |
| 3 | PR14 | A certificate chain silently loses a block that follows a byte order mark, so clients can't verify the server |
| 3 | SB6 | An upgrade forgets the passwords that LDAP had accepted |

## Backups, the off-site copy, imports and exports
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | BK1 | A pair that is restored from off-site has deleted and purged mail again, if one side's copy is older than the other's |
| 2 | FB4 | An import takes a real folder for a virtual one, and leaves out mail that is nowhere else |

## Fleets
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | KN5 | A fleet bounces a new account's mail while its database lists nobody, and status says OK |
| 2 | KN8 | Nothing notices a dead `account follow`, so an account that is disabled in the database goes on logging in |
| 2 | KN20 | A fleet's server without `database` bounces a new account's mail until the next listing |
| 2 | KN16 | Status says OK while a pair can't follow the directory, so a lock that never arrives goes unnoticed |
| 2 | KN6 | After a restore of etcd, an account that was added since bounces, though its pair has its mail |
| 2 | KN7 | Once an etcd that was restored without a bump has overtaken a server's revision, the server follows it and never gets the changes in between |
| 2 | T40 | While a pair joins a fleet, its first side bounces an account that the second has been given |
| 2 | FL13 | A replaced machine that boots after a restore of etcd claims every account that has left its pair since, and their real pairs stop serving them |
| 2 | FL5 | A side that was down during a restore of etcd serves nobody, without end, if a pair has been added since |
| 2 | FL6 | After a restore of etcd, a side that serves no account says "ready", so the router sends logins there though its peer would serve them |
| 2 | FL11 | After a restore of etcd, `account erase` leaves a whole copy of the account on the pair that it was moving to, and nothing says so |
| 2 | FL1 | A move during a rebuild leaves behind the owner of a guest's shared folders, so the guest loses them, and the command exits with 0 |
| 2 | FL9 | A move holds all of an account's records in memory at once, so one large account takes the new pair's server far past its limit |
| 2 | AC16 | In a fleet, a member who has only app passwords can't open a shared mailbox |
| 2 | FL12 | A renamed guest on another pair is listed under their old name, and their right can't be revoked by the name that they have |
| 3 | FL10 | If one pair keeps a large domain, `rebalance` gives a new pair nothing, and exits with 0 |

## IMAP, POP3 and Sieve
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | CL9 | On a healthy pair, a MOVE to another account often files its mail in random order, and can skip the owner's quota warning |
| 2 | LM7 | A sender who pads the header to 1 MiB hides From and the spam score from all scripts |
| 2 | LM3 | On a healthy pair, `duplicate` keeps both copies, and `vacation` answers twice, when two messages come at the same moment |
| 2 | N7 | A seal that is copied from one archived message keeps any later mail to that address out of the operator's archive |
| 3 | CL10 | A large UID MOVE gives no COPYUID at all if another session has expunged one of its parts |
| 3 | CL11 | SEARCH FROM misses an address that is pasted with its quotes, and a part labelled `base64;` is neither decoded nor searched, unlike in Dovecot |
| 3 | CL13 | After ENABLE IMAP4rev2, a `message/global` part gets a BODYSTRUCTURE that is outside the grammar, and its sections are empty |
| 3 | FB6 | A filter that dies on every call for a moment loses them all |
| 3 | LO5 | A FETCH that sets \Seen and a large APPEND behind it wait for each other |

## Waits
| rank | id | what goes wrong |
| --- | --- | --- |
| 2 | RP3 | While the peer is down, the first look at each folder rereads the account's whole backlog, so a LIST with STATUS takes 17 to 28 s |
| 2 | V12 | After `import --more`, an account is refused for the peer's whole outage, even after `declare-gone` |
| 3 | LM10 | A relay that allows fewer than eight connections gets about three redirects each 15 s |
