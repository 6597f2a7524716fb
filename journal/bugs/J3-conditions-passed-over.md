# J3: `twinbox mail` passed over some conditions, and expunged more than they name

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** `--before 1990-01-01 --before 30d` took mail from 1996. `--no-flag 'Keep Later'` took everything, whatever its flags.
- **Cause:** of a repeated `--before`, `--since` or `--larger` only the last counted. Two flags in one argument passed for a keyword, which every message lacks.
- **Fix:** all of them count, and a keyword that no message can have is refused. So is an import whose list names no account, which exited with 0.
- **Cost:** none.
- **Test:** `TestNoConditionIsPassedOver` (test/clients).
- **Attack:** read, and its test repeated. Nothing was found.
