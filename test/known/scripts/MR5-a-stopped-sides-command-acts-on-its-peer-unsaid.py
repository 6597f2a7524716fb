#!/usr/bin/env python3
"""OP10 with a restart. The link is down, and `acl remove` is run on both sides, on b while its server is stopped.

In the control b's server runs at that time.
"""

from op_lib import up_with_open_admin_ports
from dr_lib import boot
from harness import *

SHARED = f"Shared/{address('u0')}/INBOX"


def story(trigger):
    with Pair() as pair:
        up_with_open_admin_ports(pair)
        pair.deliver("a", "u0", mail("private"))
        with pair.imap("a", "u0") as client:
            client.must(f"SETACL INBOX {address('u1')} lr")
        pair.settle()
        pair.part()
        pair.must("a", "acl", "remove", address("u0"), "--folder", "INBOX", "--user", address("u1"))
        if trigger:
            pair.stop("b")
        done = pair.command("b", "acl", "remove", address("u0"), "--folder", "INBOX", "--user", address("u1"))
        if trigger:
            boot(pair, "b")
        if done.returncode == 0 and "side a" not in done.stdout:
            expect(SHARED not in pair.subjects("b", "u1"), f"the guest still reads on b, where the command exited with 0, and said {done.stdout!r}")


main(story)
