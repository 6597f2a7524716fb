# K196: a host's certificate could open the port of etcd's members

**Fixed.**

- **Found by:** a reading of the documents' warnings.
- **Showed:** without `--peer-cert-allowed-cn`, any host's certificate opens the port of etcd's members, where no role applies.
- **Cause:** one authority signs both, and nothing checked that option.
- **Fix:** `fleet init` and `fleet token` knock at each member's port with the router's certificate. They give no token if that is let in, or if the port has no TLS beyond loopback.
- **Rejected:** a second authority for the members. It is safe only if the operator names the right file, which nothing would check either.
- **Left:** a port that the command can't reach passes. A member that is later started without the option is found at the next token.
- **Test:** `TestNoTokenIsGivenWhileAHostCouldPoseAsAMemberOfEtcd`.
