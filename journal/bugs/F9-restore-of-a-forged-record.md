# F9: a pair that was broken into reached other pairs through `account restore`

**Partly fixed.**

- **Showed:** A forged removal got the pair another's password hash, or had another pair delete or open a victim's mail.
- **Cause:** The restore stored whatever account the pair's own record held.
- **Fix:** A removal leaves the account's hash under `seal/`, where no pair can write, and a restore refuses a record that differs. A hash, so that no password outlasts an erasure. From a removal by an earlier release it takes no key, move or member that the directory can't vouch for.
- **Cost:** Format: `seal/`.
- **Test:** `TestBugF9...` in `test/fleet` and `directory`; `TestBugX5...`.
- **Left:** In a removal by an earlier release the pair can still forge that account's own password, an unused alias, or a former member. Nothing else has a copy to compare. `TestBugF9ARemovalWithNoSealRestoresNoForgedPassword` shows it.
- **Attack:** Nothing new, on reading. The test fails with the fix taken out.
