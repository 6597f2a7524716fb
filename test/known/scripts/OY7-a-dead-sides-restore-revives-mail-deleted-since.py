"""off-site.md, "A side has died with mail that its peer lacks", to the letter. Mail that the user deletes between its two steps comes back."""

from bk_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up()
        follower = Follower(pair).start()
        pair.part()
        pair.deliver("b", "u0", mail("kept"), mail("deleted"))
        follower.catch_up()
        new_machine(pair, "b")
        pair.must("a", "restore", "account", "--alone", follower.target, address("u0"))
        if trigger:
            expunge(pair, "a", "u0", "deleted")
        pair.link.heal()
        pair.must("b", "restore", "server", follower.target)
        pair.start("b")
        pair.settle()
        if not trigger:
            expunge(pair, "a", "u0", "deleted")
        inboxes = [pair.subjects(side, "u0")["INBOX"] for side in SIDES]
        expect(inboxes == [["kept"]] * 2, f"status says OK, and an expunged message is back: {inboxes}")


main(story)
