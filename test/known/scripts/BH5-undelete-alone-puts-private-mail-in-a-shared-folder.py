#!/usr/bin/env python3
"""Mail of a deleted private folder must come back shared with nobody. A new folder of that name has been shared on the other side,
and `undelete --alone` runs before that has crossed. In the control the sides have met first.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u0") as owner:
            owner.must("CREATE Staff")
            owner.must("APPEND Staff", mail("salaries"))
            owner.must("DELETE Staff")
            owner.must("CREATE Staff")
        pair.part()
        with pair.imap("b", "u0") as owner:
            owner.must(f"SETACL Staff {address('u1')} lr")
        if not trigger:
            pair.meet()
        pair.must("a", "undelete", "--alone", address("u0"))
        pair.meet()
        seen = pair.subjects("b", "u1")
        expect(not seen, f"a guest who never had a right to that mail now reads {seen}")


main(story)
