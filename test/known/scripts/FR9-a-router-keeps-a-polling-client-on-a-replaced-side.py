#!/usr/bin/env python3
"""A client polls every second through a router. Its side is cut off from its peer and etcd, and the healer replaces it.
The router knows that, and sends new mail and logins elsewhere. But it leaves this session where it is, so the client sees no new mail.

--control polls every five seconds.
"""

from fh_lib import *


def story(trigger):
    with Fleet(6) as fleet:
        fleet.add_pair("p1")
        client, seen = Imap(fleet.start_router()), []
        client.must(f"LOGIN {address('u0')} secret")
        client.must("SELECT INBOX")
        time.sleep(1)
        old, other = sorted(fleet.parts("p1")[:2], key=lambda host: "msg=login service=imap" not in host.log("p1"))

        def poll():
            while (reply := client.ask("NOOP")).ok:
                seen.extend(line for line, _ in reply.data if "EXISTS" in line)
                time.sleep(1 if trigger else 5)

        poller = background(poll)
        fleet.cut(old, *[host for host in fleet.hosts.values() if host is not old], "etcd")
        fleet.await_replaced("p1", old)
        fleet.deliver(other, "p1", "u0", mail("new"))
        if not within(10, lambda: fleet.subjects("u0") == ["new"]):
            raise Broken("a new session doesn't see the mail")
        expect(within(90, lambda: seen or not poller.is_alive()), "90 s after its side was replaced the session is still there, and has not seen the new mail")


main(story)
