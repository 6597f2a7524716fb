"""B3, D62: a delivery is one message, also while one side runs 1.1.0.

Apart, side a takes mail, and its user deletes it. Over a retry window later side b, on 1.1.0, takes the same bytes,
and the user moves them to Work. In the control both sides run the new release.
"""

from harness import *

WINDOW = 4


def story(trigger):
    with Pair() as pair:
        if trigger:
            pair.programs["b"] = os.environ["TWINBOX_1_1"]
        pair.up(settings=f'retry_window = "{WINDOW}s"')
        users = [f"u{i}" for i in range(8)]

        def take(side, *commands):
            for user in users:
                pair.deliver(side, user, mail("report"))
                with pair.imap(side, user) as client:
                    for command in "SELECT INBOX", *commands:
                        client.must(command)

        pair.part()
        take("a", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE")
        time.sleep(2 * WINDOW + 1)
        take("b", "CREATE Work", "MOVE 1 Work")
        pair.meet()
        time.sleep(2)
        wrong = [found for user in users for side in SIDES if (found := pair.subjects(side, user)) != {"Work": ["report"]}]
        expect(not wrong, f"{len(wrong)} of 16 listings are wrong, such as {wrong[:1]}")


main(story)
