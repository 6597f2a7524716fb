#!/usr/bin/env python3
"""B11: one break of the link gives a message one new UID at most.

Side a has listed a message, and the link fails before its body has crossed. So a hides it, until the MTA's retry brings it again.
Side b shows other new mail meanwhile. In the control there is no retry.
"""

import re

from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        large, shown = mail("large", 8_000_000), set()

        def look(items=""):
            with pair.imap("a", "u0", timeout=60) as client:
                client.ask("SELECT INBOX")
                for line, _ in client.ask(f"UID FETCH 1:* (RFC822.SIZE{items})").data:
                    if re.search(r"RFC822.SIZE \d{7}", line):
                        shown.add(int(re.search(r"UID (\d+)", line)[1]))
            return shown

        pair.deliver("b", "u0", mail("old"))
        look(" BODY.PEEK[]")
        pair.settle()
        pair.link.narrow(1)
        pair.deliver("b", "u0", large)
        within(30, look)
        pair.part()
        look(" BODY.PEEK[]")
        if trigger:
            pair.deliver("a", "u0", large)
        look()
        pair.deliver("b", "u0", mail("later"))
        pair.everything("b", "u0")
        pair.link.narrow(None)
        pair.meet()
        look()
        expect(len(shown) <= 2, f"one cut, and side a showed one message under the UIDs {sorted(shown)}")
        expect(pair.subjects("a", "u0") == {"INBOX": ["large", "later", "old"]}, "a message is lost or doubled")


main(story)
