# A test of the fixes to ids, `+` addresses, tokens and readiness

An independent test on real processes, with PostgreSQL and etcd, at 91d35a74. Readiness was tested at e7f4ea31. All seven finds still show at be361dda.
It read 3d870ed5, 85ac4f3e, 705631a1, 2e4a9b30, b1c58412, 86212e91, 24323d5d, e2b19e4c, 70efa0a9, 72c7bc51, dd923cd1 and bc9c18e4.

## Found
Each showed at least three times, and holds with its trigger left out. All but EC6 hold on 1.1.0 and on 6deecd3f, so the fixes brought them.

| id | rank | from | what |
| --- | --- | --- | --- |
| EC1 | 2 | 705631a1 | A database with no spare connection defers mail with a `+`. |
| EC5 | 2 | 2e4a9b30 | A leaver's token opens the next owner's mail, through the domain's other form. |
| EC6 | 2 | left of DF7 | After a restore, mail goes to a double that stays on hold, and the rename can't be redone. |
| EC2 | 3 | 3d870ed5 | After a restore, a move back puts an account on hold. |
| EC3 | 3 | 3d870ed5 | A returning side undoes `accept --keep-mail`. |
| EC4 | 3 | 86212e91 | A guest can't be revoked by name while etcd is away. |
| EC7 | 3 | 705631a1 | RCPT with a `+` waits 3.6 s. |

## What held
- The scripts of DF7, Q17, CN8, FL12, BH4, PR8, KN1, KN3 to KN6, KN8, KN9, KN16 and KN20.
- Ids in a backup. A plain restore holds nobody. Nor does one machine's old backup beside a peer that has a later `--keep-mail`.
  A new owner is held after a restore from side b, after an upgrade from 1.1.0, with the database away across restarts, after the restored machine is lost too, and with 30,000 accounts.
- An account with 2,100 short messages and 1,200 deleted ones moves to a new pair, and on to one with 1.1.0. Its mail is the same, and `export --deleted` gives all 3,300.
- A pair with 1.1.0 takes a dated name, and lets that member into a shared mailbox.
- `app-password add` prints only the password on its standard output, and names the sides on its standard error.
- `lock`, `unlock`, `passwd`, `set --quota` and app passwords take either form of a domain, on a lone pair and in a fleet.
- With `account follow` stopped, an add, a rename and an accept can be redone after a restore. Both people get their own mail.
- `/readyz` never left out both sides: with one or both files short or empty, and the peer frozen, cut off or dead. A new machine works with its peer's file or the first one.
  A fleet's side that restarts with etcd away is ready. An empty directory gives UNKNOWN.

## The changes to existing tests
They are as strict. This is by reading.
- 85ac4f3e moves steps of `loseAllButTheFirstAccountFile` to a helper, which also deletes `.listed`. No assertion changes. Those tests now go by way of a new machine, and no longer cover one that has kept that file.
- 705631a1 only shares the set-up of two tests. 72c7bc51's driver repeats its last turn where it had panicked, so one question too many would pass; the answers are checked as before.
- bc9c18e4 has a test from dd923cd1 look for its advice in the log, and no longer in status. That one is weaker, and RB6's page says so too.
- The other commits only add tests.

## Small things and leads
- `set --legal-hold`, `remove` and `'*@domain'` refuse the domain's other form, with exit 1.
- If both account files are empty, nobody can log in, and status only warns.
- Status is now critical in a plain join, between the first side's restart and the import.
- Read, not run: a side that lacks just over a tenth of the lines steps out for a peer whose disk is full.
- Read, not run: `claim.awaits` takes any later report for `pair excuse`, such as a pair's first after its upgrade. A reclaim would then lift holds as in BH4.
- Read, not run: `RecallOwners` replaces the id of an account on any pair, on one pair's word. SECURITY.md says that no pair can write an account.
- DA2 to DA4, DA6 to DA9, DF2 to DF6 and SM3's own race were not run. Only their pages were read. MySQL was not run.
