# OP10: a command that was run on both sides reached only one

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** with the link down, `acl remove` on each side exited with 0, and the guest went on reading on one.
- **Cause:** commands went to the account's home whenever its admin port answered.
- **Fix:** the one function that finds an account's servers first asks the command's own side whether it is linked. If not, the command acts there and says so, or fails if that side doesn't serve. The peer still acts for a side that doesn't answer at all.
- **Cost:** one status request for each command.
- **Test:** `TestWhileTheSidesAreApartACommandActsWhereItIsRun`.
