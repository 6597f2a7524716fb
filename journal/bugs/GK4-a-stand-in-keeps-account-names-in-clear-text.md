# GK4: the stand-in has accounts' names in clear text

**Fixed.**

- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Showed:** after a COPY of 16,000 messages in an outage, the account's address was in the stand-in's file `registers`.
- **Cause:** petitions were not sealed. So the stand-in could also change a raise.
- **Fix:** `registrar.Sealed` seals each raise whole, and sends it as the name of an empty one, so a service of 1.3.0 keeps it too. A raise that no key opens counts as silence, and the jump is wide. While there are two keys the older seals, as the peer has that one or its bequest.
- **Cost:** the registrar can't merge a folder's raises, so its 2,048 places are for raises and not folders. A folder needs about ten to reach 4 million messages.
- **Left:** raises stay in clear text while the peer runs 1.3.0, which would read a sealed one as another account's, and jump too short. A stand-in can withhold a raise, as it can a stream.
- **Tests:** `TestAStandInCannotReadARaise`, `TestARaiseThatNoSideHasSealedIsNotTaken`, and their neighbours.

| option | verdict |
| --- | --- |
| Name accounts by a keyed hash. | No. The survivor would have to hash every account to find one, and the bounds could still be changed. |
| A new field for a proof, beside bounds in clear. | No. A service of 1.3.0 drops it. |
