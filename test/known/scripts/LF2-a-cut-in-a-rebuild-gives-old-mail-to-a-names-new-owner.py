#!/usr/bin/env python3
"""As Q17: a name has had a second owner, and the pair is set up again from a backup and its first account file.

The link breaks for a few seconds while the empty side b is being rebuilt. The new owner must not read the old one's mail.
--control leaves the link up.
"""

from harness import *
from ac_lib import *
from dr_lib import status as status_of
from kn_lib import *


def story(trigger):
    with Postgres() as db, Pair() as pair:
        row(db, "u0", "first", id=1)
        db.sql("INSERT INTO mailbox SELECT 'f' || i || '@example.test', '{PLAIN}secret', i FROM generate_series(10, 900) i")
        up_with_database(pair, query(db, "password, id") + 'refresh = "1s"\n', "f10")
        pair.deliver("a", "u0", mail("for the first owner"))
        db.sql("UPDATE mailbox SET id = 3, password = '{PLAIN}second' WHERE id = 1")
        time.sleep(3)
        pair.must("a", "account", "accept", address("u0"))
        wait_for(20, "the new owner's login", lambda: pair.can_log_in("a", "u0", "second"))
        pair.deliver("a", "u0", mail("for the second owner"))
        for i in range(10, 900):
            pair.deliver("a", f"f{i}", mail("filler"))
        pair.must("a", "backup", pair.folder / "backups")

        for side in SIDES:
            pair.kill(side)
        for side in SIDES:
            replace_machine(pair, side, f"{address('u0')}:{{PLAIN}}secret\n")
        pair.must("a", "restore", "server", pair.folder / "backups")
        pair.link.narrow(0.5)
        for side in SIDES:
            pair.start(side)
        wait_for(20, "the link", lambda: status_of(pair, "b").get("linked"))
        time.sleep(2)
        if trigger:
            pair.part()
        pair.link.narrow(None)
        pair.link.heal()
        within(12, lambda: pair.command("a", "loss", "acknowledge", "--yes") and pair.all_well())
        print(pair.command("a", "status").stdout.split("\n\n")[0])
        for side in SIDES:
            print(side, [line for line in (pair.folder / side / "passwd").read_text().splitlines() if line.startswith("u0@")])
        for side in SIDES:
            if pair.can_log_in(side, "u0", "second"):
                found = pair.subjects(side, "u0", "second")
                expect("for the first owner" not in found.get("INBOX", []), f"on side {side} the new owner reads {found}")


main(story)
