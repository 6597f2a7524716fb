# PB3: settings with which no side can start are taken, and stop every side at its next start

**Fixed.**

- **Found by:** a search of other projects' bug reports for their like, shown on real processes.
- **Showed:** a misspelt `tls.cert_file` was stored, and status said OK. After a power cut no side started.
- **Cause:** the command and the agents only parsed the text, and a reload passes over the keys that need a restart.
- **Fix:** [each agent tries the settings](../settings-on-trial.md) with the server's own start-up code, before it replaces a file and before a planned restart. A side that can't take them keeps its last ones, and still follows its order. The command puts the last text back, and fails.
- **Cost:** one short process for each side at each change of settings, and one for each host every ten minutes.
- **Left:** a file that is deleted or spoilt afterwards still stops a side's next start. Its host says so within ten minutes, unless only a pair's own settings name it.
- **Test:** `TestASlipInTheSettingsStopsNothing`.
