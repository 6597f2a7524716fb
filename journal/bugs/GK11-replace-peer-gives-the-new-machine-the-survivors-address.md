# GK11: `replace-peer` gives the new machine the survivor's `host_address`

**Open.** Rank 3. No fix has been tried.

- **You see:** The new machine's configuration has the survivor's `host_address`.
- **When:** `replace-peer` wrote it, in a fleet.
- **What to do:** Correct it before the first start.
- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Cause:** `config.Mirror` deletes `host` and `peer.advertise`, and not `host_address`.
- **A lead:** delete that too. Seen once in the same command: a certificate and a key with one name in two folders become one file.
- **Test:** its script in test/known, which is expected to fail.
