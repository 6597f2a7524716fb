# HS3: `pair add --replace` dropped the ports that were not repeated

**Fixed.** Rank 3. Found by a review of 43dbbf6a.

- **Showed:** a change of host took the SASL port out, put the others back to their defaults, and ended a drain.
- **Cause:** the command made the whole record from its flags.
- **Fix:** it begins with the record that is there. `--sasl none` takes that port out. A command that changes no address still ends a drain, as the manual says.
- **Test:** `TestReplacingAPairsAddressesChangesOnlyWhatIsNamed`.
