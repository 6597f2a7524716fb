# Q51: `account accept` called an account unchanged that it had just removed

**Fixed.**

- **Found by:** [cutting the link during the command](../checks/attack-accounts-apart-and-joining.md). 10 of 14 cuts showed it.
- **Cause:** the command removes the last owner and then adds the new one. The second step needs the peer, and its refusal spoke only of itself.
- **Fix:** it says that the last owner is removed, and to repeat it. Mail got 451 meanwhile, and the repeat worked, before the fix too.
- **Test:** `TestAnAcceptThatIsCutOffSaysHowFarItGotAndCanBeRepeated` (`test/accounts`). A cut that comes too late checks only the new owner's mailbox.
