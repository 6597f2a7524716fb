# CY8: mail that came back under another of the account's addresses was forwarded again

**Fixed.** 1.1.0 has it too.

- **Found by:** an independent test of scripts and clients.
- **Showed:** mail for Ann's alias was redirected, and came back to her own address. It was redirected again, and not kept.
- **Cause:** the seal was made from the recipient's address.
- **Fix:** it is made from the account's key.
- **Cost:** beside 1.1.0, mail for an alias or a renamed account may make one more lap, as the sides seal it differently.
- **Test:** `TestMailThatComesBackIsKeptUnderAnyAddressOfItsAccount`.
