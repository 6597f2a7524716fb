# I25: three kinds of Sieve rule worked otherwise than in Pigeonhole

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** Two actions for one folder added up their flags. `fileinto "Old/"` in a rule that never ran refused the script. `vacation :addresses "Pat <pat@x>"` never replied.
- **Cause:** RFC 5232, section 3, was misread; constants were all checked at upload; the addresses were compared as text.
- **Fix:** The last flags win, a name is checked when its rule runs, and the addresses are parsed.
- **Test:** `TestScriptsDoAsInPigeonhole`, `TestVacationKnowsAnAddressThatHasAName`.
