#!/usr/bin/env python3
"""Apart, side a takes mail for u0+Work@, and the user deletes it. After the retry window, side b takes the same bytes.

That is new mail, and must be there when the sides have met. --control sends other bytes.
"""

from harness import *
from bk_lib import expunge
from kn_lib import *

WINDOW = 2


def story(trigger):
    with Pair() as pair:
        pair.up(users=1, settings=f'retry_window = "{WINDOW}s"')
        imap(pair, "a", "u0", "CREATE Work")
        pair.part()
        first = "again" if trigger else "other"
        pair.deliver("a", "u0+Work", mail(first))
        expunge(pair, "a", "u0", first, "Work")
        time.sleep(3 * WINDOW)
        pair.deliver("b", "u0+Work", mail("again"))
        pair.meet()
        time.sleep(2)
        for side in SIDES:
            found = pair.subjects(side, "u0")
            expect(found == {"Work": ["again"]}, f"side {side} ends with {found}")


main(story)
