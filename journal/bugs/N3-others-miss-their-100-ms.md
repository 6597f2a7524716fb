# N3: under `spray`, `botnet` and `renames` other users missed their 100 ms, and `copies` worked on after its client had gone

**Partly fixed.**

- **Found by:** the review of 101206c.
- **Showed:** in timed runs of the bully, logins' p99 was 209 to 692 ms in four of fourteen runs of `spray` and `botnet`, and deliveries' 127 and 105 ms once each. `copies` once left 1.2 cores at work.
- **Cause:** a large COPY was staged until it met the quota, and then dropped. So each of the attack's two thousand refusals wrote to the store, which had that to compact.
  That this was the busy core is an inference: four more runs before the fix left 0.1 cores at most. The cause of the slow logins was not looked for.
- **Fix:** a large COPY that can't fit is refused before any of it is staged.
- **Cost:** a large COPY reads the account's usage first, and if its whole folder would not fit, its entries twice.
- **Test:** the tests marked `Bug N3` (`imap`).
- **Left:** the missed 100 ms, as no speed work was done. On a loaded machine `sieve-crowd` (382 ms) and `forwards` (162 ms) missed it too, and the first left 1.5 cores at work, which the 20 s for a message's scripts bound.
  Nobody was refused, and no answer was wrong. `TestOtherUsers...` (`bench`) shows it for `sieve-crowd` on two cores, and is expected to fail. The slow logins take thousands of connections, idle cores and several runs of
  `twinlab bench bully --attacks spray,botnet,renames`. A COPY that has been committed is finished without its client, as it must make all of its copies or none.
