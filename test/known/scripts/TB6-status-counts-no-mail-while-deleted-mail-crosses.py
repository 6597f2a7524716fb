#!/usr/bin/env python3
"""Side b gets a new disk behind 1 Mbit/s. All live mail crosses in a second, and 19 MiB of deleted mail take minutes.

Mail that has been on one disk for over 60 s must make status critical. --control leaves the link wide.
"""

from tb_lib import *


def story(trigger):
    with Pair() as pair:
        give_room(pair)
        pair.up(users=1)
        pair.deliver("a", "u0", *(mail(f"m{i}", 100_000) for i in range(200)))
        with pair.imap("a", "u0") as client:
            for command in "SELECT INBOX", r"STORE 1:* +FLAGS (\Deleted)", "CLOSE":
                client.must(command)
        pair.deliver("a", "u0", mail("live"))
        pair.stop("b")
        put_disk(pair, "b")
        pair.link.narrow(trigger and 1)
        boot(pair, "b")
        if within(65, lambda: time.sleep(1) or linked(pair)):
            return  # all mail is on both disks
        told = pair.command("a", "status")
        print(told.stdout)
        expect(told.returncode == 2, f"deleted mail has been on one disk for 65 s, and status says only {told.stdout.splitlines()[0]!r}")


main(story)
