#!/usr/bin/env python3
"""B3, D62: a delivery is one message, also while one side runs 1.1.0.

Apart, side a takes mail, and its user deletes it, behind a long backlog. Over a retry window later side b, on 1.1.0, takes the same bytes.
A narrow link carries b's message, and is cut before a's deletion has crossed. The user then moves b's message to Work.
In the control both sides run the new release.
"""

from harness import *

WINDOW = 4


def story(trigger):
    with Pair() as pair:
        if trigger:
            pair.programs["b"] = os.environ["TWINBOX_1_1"]
        pair.up(settings=f'retry_window = "{WINDOW}s"')

        def run(side, *commands):
            with pair.imap(side, "u0") as client:
                for command in commands:
                    client.must(command)

        pair.part()
        pair.deliver("a", "u0", mail("filler"))
        run("a", "SELECT INBOX", "MOVE 1 Junk", "SELECT Junk", *["COPY 1:* Junk", "NOOP"] * 14)
        pair.deliver("a", "u0", mail("report"))
        run("a", "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
        time.sleep(2 * WINDOW + 1)
        pair.deliver("b", "u0", mail("report"))

        links = pair.log("a").count("linked to the peer")
        pair.link.narrow(0.3)
        pair.link.heal()
        if not within(20, lambda: pair.log("a").count("linked to the peer") > links):
            raise Broken("the sides did not link")
        time.sleep(3)
        pair.part()
        run("b", "SELECT INBOX", "CREATE Work", "MOVE 1 Work")
        pair.link.narrow(None)
        pair.meet()
        for side in SIDES:
            with pair.imap(side, "u0") as client:
                found = [name for name in ("INBOX", "Work") if client.must(f"SELECT {name}") for _ in client.fetch()]
            expect(found == ["Work"], f"side {side} has the repeat in {found}")


main(story)
