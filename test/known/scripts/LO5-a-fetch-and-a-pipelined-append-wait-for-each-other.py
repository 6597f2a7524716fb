#!/usr/bin/env python3
"""A client writes a FETCH of an unread message of 500 KB and an APPEND of 10 MB, and then reads. The control has BODY.PEEK. --old runs 1.1.0."""

from harness import *


def story(trigger):
    with Pair() as pair:
        if "--old" in sys.argv:
            pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        pair.up(users=1)
        pair.deliver("a", "u0", mail("down", 500_000))
        with pair.imap("a", "u0") as client:
            client.must("SELECT INBOX")
            client.socket.sendall(b"f FETCH 1 BODY[]\r\n" if trigger else b"f FETCH 1 BODY.PEEK[]\r\n")
            reply = client.ask("APPEND Sent", mail("up", 10_000_000))
        expect(reply.ok, f"after 20 s the server has yet to read the APPEND: {reply}")


main(story)
