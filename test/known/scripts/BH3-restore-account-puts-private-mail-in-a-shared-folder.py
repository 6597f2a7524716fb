#!/usr/bin/env python3
"""Mail of a deleted private folder must come back from a backup shared with nobody. With --control no other folder has taken its name."""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u0") as owner:
            owner.must("CREATE Staff")
            owner.must("APPEND Staff", mail("salaries"))
            pair.must("a", "backup", pair.folder / "backups")
            owner.must("DELETE Staff")
            shared = "Staff" if trigger else "Crew"
            owner.must(f"CREATE {shared}")
            owner.must(f"SETACL {shared} {address('u1')} lr")
        pair.must("a", "restore", "account", pair.folder / "backups", address("u0"))
        seen = pair.subjects("b", "u1")
        expect(not seen, f"a guest who never had a right to that mail now reads {seen}")


main(story)
