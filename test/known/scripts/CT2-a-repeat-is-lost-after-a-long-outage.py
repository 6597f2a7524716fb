#!/usr/bin/env python3
"""B1: the same bytes, over a retry window later, are new mail.

Apart, side a takes mail, and its user deletes it. Side a is then down for two windows, after which b takes the same bytes.
In the control side a runs throughout.
"""

from harness import *

WINDOW = 12


def story(trigger):
    with Pair() as pair:
        pair.up(settings=f'retry_window = "{WINDOW}s"')
        pair.part()
        pair.deliver("a", "u0", mail("report"))
        with pair.imap("a", "u0") as client:
            for command in "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE":
                client.must(command)
        if trigger:
            pair.kill("a")
        time.sleep(2 * WINDOW + 1)
        pair.deliver("b", "u0", mail("report"))
        pair.link.heal()
        if trigger:
            pair.start("a")
        pair.settle()
        for side in SIDES:
            found = pair.subjects(side, "u0")
            expect(found == {"INBOX": ["report"]}, f"the repeat got a 250, and side {side} has {found}")


main(story)
