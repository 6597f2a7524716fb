# K295: one endpoint of an empty or foreign etcd was believed

**Fixed.**

- **Found by:** [a reading](../checks/etcd-members-1.2.md).
- **Showed:** with an empty etcd among its endpoints, a router's client was told that the directory has no pair, or never followed it.
- **Cause:** one request identified the directory, and the next might go to another endpoint.
- **Fix:** a copy notes the cluster's number when it identifies the directory. An answer with another counts for nothing, and its endpoint is left out.
- **Left:** two clusters that were made with the same members' addresses and token have one number. A command keeps no copy, and so has nothing to compare.
- **Test:** `TestAnEndpointOfAnEmptyEtcdIsNotBelieved`.
