# BH2: `--release-legal-hold --pair` lifts the owner's hold

**Fixed.**

- **Found by:** an independent test of legal holds.
- **Promise:** D52. grow.md: "The owner's hold stays." The flag's help: "Release only the copy on this pair, which doesn't own the account."
- **Showed:** a move with `--discard` waits, and asks for `--release-legal-hold --pair p2`. After that the move goes on by itself, so p2 owns the account within seconds. The same command, run again or on p2's other server, lifts the real hold. It exits with 0 and prints the same line as before. Held mail that is older than `keep_deleted` is gone within a minute.
- **Cause:** nothing checks that the pair doesn't own the account: not `changeHold` in cmd/twinbox/legalhold.go, nor `setHold` in fleet/transfer/deleted.go. By reading, the command can itself ask for the second run: if the move brings the hold before `awaitHold` has seen both sides without one, it says "run this again".
- **In 1.1.0:** no. The flag came with the fix for FL3.
- **Fix:** the command refuses a `--pair` that owns the account, live or removed, and the server checks again inside the change. A move doesn't change the owner while the new pair lacks the hold; that check has no test of its own.
- **Cost:** none.
- **Test:** `TestAHoldGoesToTheOwnerThatIsNamedAndNoReleaseOfACopyLiftsIt`.
