# A1: in a fleet, an alias that two accounts had went to either

**Fixed.**

- **Found by:** whoever made [the attack on the names](../checks/attack-names.md).
- **Showed:** Two lines of an import had one alias, or an account was restored after its alias had gone to another. Routers named one owner, and the server filed the mail with the other, which could change at any restart. Once the other had lost it, its mail was deferred until a restart.
- **Cause:** Routers go by the alias's place, which the first writer keeps. A server went by whichever record it had read last, and remembered only that one.
- **Fix:** An import and a restore leave out an alias that another account has, so the first line counts, as in a lone pair's file. A server looks at every account that has had the alias.
- **Cost:** An import holds the directory's aliases in memory.
- **Test:** the tests marked `Bug A1` in `directory`.
- **Attack:** Records that an earlier release had imported still shared their alias, and a server took either. It now asks the directory whom routers name, and defers that alias alone while the directory is away (`TestAnAliasThatTwoRecords...`).
