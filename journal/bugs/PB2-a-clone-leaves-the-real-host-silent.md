# PB2: a clone that ran for seconds leaves the real host "silent" for good

**Fixed.**

- **Found by:** a search of other projects' bug reports for their like, shown on real processes.
- **Showed:** its pairs were then not healed.
- **Cause:** the clone put the keys under its own leases. The real agent went on renewing empty ones.
- **Fix:** an agent begins again if the directory has not shown it alive, with its own report, for 10 s. It logs another agent of its name.
- **Test:** `TestAnAgentThatIsNotShownAliveBeginsAgainAndStaysStopped`.
