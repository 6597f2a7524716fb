#!/usr/bin/env python3
"""A user whose deliveries take the account past a level must get its warning.

The account is at about 70%. While the sides are apart each takes a message of 7%, and once they have met a small one follows.
In the control side a takes both.
"""

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1, settings='quota.default = "1MiB"\nquota.warn = [80]')
        pair.deliver("a", "u0", mail("large", 720_000))
        pair.everything("b", "u0")
        pair.settle()
        pair.part()
        for n, side in enumerate("ab" if trigger else "aa"):
            pair.deliver(side, "u0", mail(f"apart {n}", 70_000))
        time.sleep(6)  # a side looks at the account again for two seconds after its own mail
        pair.meet()
        pair.everything("a", "u0")
        pair.deliver("a", "u0", mail("small"))
        warned = within(15, lambda: any("Your mailbox is 80% full" in pair.subjects(side, "u0")["INBOX"] for side in SIDES))
        expect(warned, "the account is at over 80%, the sides have met and more mail has come, but its user got no warning")


main(story)
