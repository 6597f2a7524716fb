# FH17: after `rotate-keys`, a lost host that came back could not hand over, and nothing said so

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** ten messages never came, and status said OK.
- **Cause:** its side reaches neither etcd nor the pair.
- **Fix:** [FH1](FH1-a-dead-disks-folder-was-named-by-nobody.md)'s warning.
- **Left:** it still can't hand over, and serves whoever has its address. Its mail can be exported there.
- **Test:** FH1's.
