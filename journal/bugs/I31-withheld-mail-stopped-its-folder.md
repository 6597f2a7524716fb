# I31: mail that the source withheld kept the rest of its folder out

**Fixed.**

- **Found by:** [trying odd sources and accounts](../checks/attack-site.md).
- **Showed:** Exit 1 and none of the folder's new mail, if the source counted a message that it didn't list, gave no description of one, or had over 100 unreadable ones.
- **Cause:** Only a new message with a known UID could be left out, as any other would have passed for deleted.
- **Fix:** [What is here stays, and the UIDs that may be owed are remembered](../odd-sources.md). A folder that the source has numbered anew is still refused while it has such gaps, as a message could come twice.
- **Test:** test/clients/import_gaps_test.go.
