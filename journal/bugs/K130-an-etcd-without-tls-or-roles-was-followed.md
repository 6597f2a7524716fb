# K130: an etcd without TLS or roles only got a warning

**Fixed.**

- **Found by:** a reading of the documents' warnings.
- **Showed:** a fleet ran on an etcd with no TLS, or with no roles. Any client of that can set any password.
- **Cause:** the first only got a warning, and nothing looked for the second.
- **Fix:** beyond loopback, no command, server or router takes an endpoint without TLS. None follows an etcd whose authentication is off, and `pair add` refuses it. A server then goes on from its copy, and its status is critical.
- **Cost:** one read that etcd denies, for each process. A fleet that was set up by hand must have TLS and roles before it upgrades.
- **Left:** a process that has once seen the roles doesn't look again. Nothing checks what each role allows.
- **Test:** `TestAnEtcdBeyondLoopbackNeedsTLSAndRoles`.
