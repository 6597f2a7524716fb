# V12: an imported UID that a client had seen go came back

**Fixed.**

- **Found by:** [the promise check](../checks/after-the-known-bugs.md#two-late-rules), on real processes.
- **Showed:** the link failed in an import, when b had a batch's 40 UIDs and not their bodies. `declare-gone` was run on b, against its warning that a was running. A client there fetched 16 messages, and was told that they were expunged.
  Then b's disk was lost before the sides met, with or without its witness. After the rebuild the 16 had their old UIDs, below a UIDNEXT of 41, where that client doesn't look.
- **Cause:** home keeps [a marked account's](../importing-accounts.md) UIDs through a loss, as its peer shows nothing alone. `declare-gone` overrode that, and home can't know.
  The same override let b show new mail under a high UID. Its clients would then miss all that later runs brought.
- **First fix:** a marked account waited for a peer, even after `declare-gone`. An independent test then showed a side with all of the mail refusing it for the whole outage, each time after 15 s.
- **Fix:** alone, a side lets clients read the agreed view, while nothing has changed and it has every body. That leaves no mark. It refuses all else at once.
  After `declare-gone` it serves the account. A folder takes a new UIDVALIDITY before it shows a UID that is not agreed, and no UID is withdrawn: a FETCH of a body that isn't here gets BYE.
- **Wrong guess:** that a new UIDVALIDITY would do for a withdrawal too. The session that was in mid-FETCH was still told, under the old one, that the message had gone.
- **Cost:** clients fetch such a folder again, and later runs can't keep the source's UIDs in it.
- **Test:** `TestNoClientSeesAnImportedUIDGoThoughHomeIsDeclaredGone`, `TestAnImportGoesOnAfterItsAccountWasServedBesideADeclaredLoss`, `imports.txt`, and the simulator's import.

| other cure | why not |
| --- | --- |
| Home withdraws unconfirmed UIDs, as for other accounts. | A peer that is lost in a batch gives it, and all later mail, new UIDs even with `--more`. That needs no mistake by the operator. |
| Serve the account, but withdraw nothing in it. | It leaves the second half: new mail under a high UID. |
| List these withdrawals in the witness. | It doesn't help if the witness is lost too. |
| Give the account a new UIDVALIDITY at `declare-gone`. | Every client of every marked account fetches all its mail again, which is what `--more` is there to prevent. |
| Refuse `declare-gone` while any account is marked. | One import would keep all other accounts from their early jump, and from account commands. |

## Why the UIDVALIDITY must change
Let a folder's source have reached UID n, let b be alone and have declared a gone, and let a delivery come to b.
If b serves the account, it must show that mail (D14), under some UID u above n. Now b is lost with its witness, and a returns, as the declaration was wrong. The source has new mail from n+1.

Side a has the same bytes as if b had been lost having shown nothing. In that history the next run must keep the source's UIDs and UIDVALIDITY (D33, [J14](J14-a-lost-disk-put-folders-in-use.md)).
In this one, that gives u to a second message (B5), or adds UIDs below a UIDNEXT that a client has seen (B6). And b can't tell a wrong declaration from a right one, as it hears nothing in either.
So one of D15, D33, and B5 or B6 must give way. `resume` still overrides it, under its own limit.

Until `declare-gone` that is D15, and afterwards D33.
