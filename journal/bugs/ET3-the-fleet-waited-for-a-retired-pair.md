# ET3: after a restore of etcd, the fleet waited for a retired pair

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** the only pair left served nobody.
- **Cause:** a removed pair's servers announce their keys again, as they can't tell that from not being added yet. Every pair with a key was waited for.
- **Fix:** only pairs that the directory lists are waited for.
- **Cost:** one more watch for each server.
- **Left:** those keys stay until `pair remove --gone` is run with the servers stopped.
- **Test:** `TestASideThatSleptWaitsOnlyForPairsThatCanStillReport`.
