# FH17: after `rotate-keys`, a lost host that came back could not hand over, and nothing said so

**Partly fixed.** Rank 2. Status tells of it, but the mail doesn't come back by itself.

- **You see:** A lost host comes back, and hands over none of its mail. Status warns of it.
- **When:** `fleet rotate-keys` ran while it was away.
- **What to do:** Export its mail there, and keep clients from it.
- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** ten messages never came, and status said OK.
- **Cause:** its side reaches neither etcd nor the pair.
- **Fix:** [FH1](FH1-a-dead-disks-folder-was-named-by-nobody.md)'s warning.
- **Left:** it still can't hand over, and serves whoever has its address. Its mail can be exported there.
- **Test:** FH1's. Its script in test/known requires that the mail comes back, and is expected to fail.
