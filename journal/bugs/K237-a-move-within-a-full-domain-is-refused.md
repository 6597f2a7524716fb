# K237: a MOVE within a nearly full domain is refused

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** in a domain that was 70% full, a MOVE from a shared folder to the guest's INBOX got `NO [OVERQUOTA]`.
- **Cause:** such mail counts in both accounts until the peer has it, so the MOVE needed room for a copy. To waive that always had kept a domain's mail out for a whole outage ([ED1](ED1-a-move-within-a-domain-stopped-its-mail.md)).
- **Fix:** it is waived while the peer keeps up, for at most the domain's quota once more.
- **Cost:** for that moment the domain may be over its quota, and a delivery be deferred. It doesn't bounce. If the peer fails in just that moment, this lasts until it is back.
- **Left:** without the peer the MOVE still needs the room, as the disk really holds both.
- **Test:** `TestAMoveCannotOverfillItsDomain`.
