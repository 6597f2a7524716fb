# V12: an imported UID that a client had seen go came back

**Fixed.** It was never released.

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
