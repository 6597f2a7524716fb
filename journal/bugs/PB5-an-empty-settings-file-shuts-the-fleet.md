# PB5: an empty settings file shuts the whole fleet at once

**Fixed.**

- **Found by:** a search of other projects' bug reports for their like, shown on real processes.
- **Showed:** after a failed `>`, `fleet settings` said that the empty text was in force. Every side refused the MTAs and the routers.
- **Cause:** the command replaced all, and the lists of who may call are reloaded within a second.
- **Fix:** an empty text for the fleet is refused. Any other that takes away a network, a token's key, a service or the certificate names those, and needs a yes.
- **Test:** `TestASlipInTheSettingsStopsNothing`.
