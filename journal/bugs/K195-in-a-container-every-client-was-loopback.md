# K195: in a container with forwarded ports, every client passed for loopback

**Fixed.**

- **Found by:** a reading of the manual's warnings.
- **Showed:** by reading. Some runtimes forward a published port from loopback, which may deliver by LMTP, log in without TLS, and read status.
- **Cause:** loopback was always trusted.
- **Fix:** the image sets `TWINBOX_LOOPBACK=untrusted`. Loopback then needs `allow` and `plain_from`, as any address does. Commands still reach the admin port, where they prove their key, and Unix sockets stay trusted. The server doesn't guess that it is in a container: many whole machines look like one.
- **Cost:** on the host's network, a local MTA needs `TWINBOX_LOOPBACK=trusted`, or a line in `lmtp.allow`.
- **Left:** an image that is not built from our Containerfile must set that itself. No runtime was tried.
- **Test:** `TestInTheContainerImageLoopbackIsAStranger`.
