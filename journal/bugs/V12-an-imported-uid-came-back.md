# V12: an imported UID that a client had seen go came back

**Partly fixed.** [What is left](../open-bugs.md) has a script. It was never released.

- **Found by:** [the promise check](../checks/after-the-known-bugs.md#two-late-rules), on real processes.
- **Showed:** the link failed in an import, when b had a batch's 40 UIDs and not their bodies. `declare-gone` was run on b, against its warning that a was running. A client there fetched 16 messages, and was told that they were expunged.
  Then b's disk was lost before the sides met, with or without its witness. After the rebuild the 16 had their old UIDs, below a UIDNEXT of 41, where that client doesn't look.
- **Cause:** home keeps [a marked account's](../importing-accounts.md) UIDs through a loss, as its peer shows nothing alone. `declare-gone` overrode that, and home can't know.
  The same override let b show new mail under a high UID. Its clients would then miss all that later runs brought.
- **Fix:** `declare-gone` no longer overrides the refusal. A marked account waits for a peer, old or new, and status names it. Deliveries go on.
- **Cost:** if a machine is really lost, such accounts are shut until a new one has linked. Their users are still on the old server, unless the last run was cut short or given `--more`.
- **Test:** `TestNoClientSeesAnImportedUIDGoThoughHomeIsDeclaredGone`, which replaces one that waited for the UID to go; `imports.txt`; and the simulator's import, which now has wrong declarations.

| other cure | why not |
| --- | --- |
| Home withdraws unconfirmed UIDs, as for other accounts. | A peer that is lost in a batch gives it, and all later mail, new UIDs even with `--more`. That needs no mistake by the operator. |
| Serve the account, but withdraw nothing in it. | It leaves the second half: new mail under a high UID. |
| List these withdrawals in the witness. | It doesn't help if the witness is lost too. |
| Give the account a new UIDVALIDITY at `declare-gone`. | Every client of every marked account fetches all its mail again, which is what `--more` is there to prevent. |
| Refuse `declare-gone` while any account is marked. | One import would keep all other accounts from their early jump, and from account commands. |

## Why the wait is a limit
A marked account [stays shut after `declare-gone`](../../docs/promises.md#4-a-side-that-is-behind-needs-its-peer). Let a folder's source have reached UID n, let b be alone and have declared a gone, and let a delivery come to b.
If b serves the account, it must show that mail (D14), under some UID u above n. Now b is lost with its witness, and a returns, as the declaration was wrong. The source has new mail from n+1.

Side a has the same bytes as if b had been lost having shown nothing. In that history the next run must keep the source's UIDs and UIDVALIDITY (D33, [J14](J14-a-lost-disk-put-folders-in-use.md)).
In this one, that gives u to a second message (B5), or adds UIDs below a UIDNEXT that a client has seen (B6). And b can't tell a wrong declaration from a right one, as it hears nothing in either.
So one of D15, D33, and B5 or B6 must give way. The wait is the only one that costs no client its cache. `resume` still overrides it, under its own limit.

This proves the wait only for an account that has new mail, or lacks a body. Until then b could let clients read it. To shut it from the start is a choice.
