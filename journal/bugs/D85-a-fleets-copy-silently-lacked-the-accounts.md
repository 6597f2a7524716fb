# D85: a fleet's off-site copy lacked the accounts, and only the manual said so

**Fixed**, by saying so. It was never released.

- **Found by:** reading.
- **Showed:** for a pair of a fleet, `backup --check` called the copy sound and `restore server` succeeded, though nobody could have logged in without etcd.
- **Fix:** each point's header says whether it has account files. If not, the follower's log, `--check` and `restore server` say that a snapshot of etcd is needed.
- **Not chosen:** carrying them. A pair has only its own portion of the directory. Portions from different moments would give a moved account two owners or none, which is why the manual forbids restoring one. Nor refusing: the mail is worth copying.
- **Test:** `TestAnOffSiteCopySaysThatItLacksTheAccounts` (`test/fleet`).
