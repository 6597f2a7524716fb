#!/usr/bin/env python3
"""Side b gets a new disk behind 3 Mbit/s. All live mail crosses in a second, and 39 MiB of deleted mail take longer.

Meanwhile `restore account` must work, as in 1.1.0 (--old). And a status that warns must count what is on one disk.
--control leaves the link wide.
"""

import re

from tb_lib import *


def story(trigger):
    with Pair() as pair:
        give_room(pair)
        if "--old" in sys.argv:
            pair.programs = dict.fromkeys(SIDES, OLD)
        pair.up()
        for user in USERS:
            pair.deliver("a", user, *(mail(f"m{i}", 500_000) for i in range(10)))
            with pair.imap("a", user) as client:
                for command in "SELECT INBOX", r"STORE 1:* +FLAGS (\Deleted)", "CLOSE":
                    client.must(command)
        pair.deliver("a", "u0", mail("live"))
        pair.settle()
        pair.must("a", "backup", pair.folder / "backups")
        pair.stop("b")
        put_disk(pair, "b")
        pair.link.narrow(trigger and 3)
        boot(pair, "b")
        time.sleep(65)
        wrong, status = [], pair.command("a", "status")
        if status.returncode and re.search(r"on this disk only +no mail +no mail", status.stdout):
            wrong.append(f"after 65 s status exits with {status.returncode}, and counts no mail on one disk")
        if pair.command("a", "restore", "account", pair.folder / "backups", address("u0")).returncode:
            wrong.append("`restore account` refuses, though all live mail has long crossed")
        expect(not wrong, "; ".join(wrong))


main(story)
