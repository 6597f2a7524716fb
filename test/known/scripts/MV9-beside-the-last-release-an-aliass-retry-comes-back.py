"""Side b still runs 1.3.0. One script files all mail in Work. Apart, both sides take one delivery for an alias, and a client expunges it on a.
It comes back (B3, D11). In the control both sides run one release.
"""

from mv_lib import *


def story(trigger: bool) -> None:
    with Pair() as pair:
        if trigger:
            pair.programs["b"] = OLD
        pair.up(accounts=f"{address('desk')}:{{PLAIN}}secret::::::aliases={address('sales')}\n")
        play(pair, "desk", ["a CREATE Work", 'a script fileinto "Work";'])
        pair.settle()
        pair.part()
        play(pair, "sales", ["a deliver once", "b deliver once"])
        play(pair, "desk", ["a expunge Work"])
        pair.meet()
        found = [pair.subjects(side, "desk") for side in SIDES]
        expect(found == [{}, {}], f"the message was expunged, and the sides have {found}")


main(story)
