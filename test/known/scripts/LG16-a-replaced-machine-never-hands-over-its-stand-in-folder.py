"""With side a down, b takes a message and deletes another, and lodges both in the folder beside its witness. Then its data disk dies.
The operator replaces the whole machine, and status says OK. The old machine boots again, as the manual asks, with an empty data disk.
It reaches a, and hands nothing over. Its status only names the folder.

D66, D31. In the control the old machine gets a new disk, and stays side b.
"""

from dr_lib import expunge
from lg_lib import *

WANTED = {"INBOX": ["kept", "new"]}


def story(trigger):
    with Pair() as pair:
        pair.up()
        pair.deliver("a", "u0", mail("kept"), mail("deleted"))
        until_ok(pair)
        pair.stop("a")
        pair.deliver("b", "u0", mail("new"))
        expunge(pair, "b", "deleted")
        lose_disk(pair, "b")
        old = image(pair, "b")
        boot(pair, "a")
        if trigger:
            lose_machine(pair, "b")
            time.sleep(3)
            pair.must("a", "declare-gone", "--yes")
        boot(pair, "b")
        until_ok(pair)
        if trigger:
            boot_elsewhere(pair, "old", old)
        within(40, lambda: pair.subjects("a", "u0") == WANTED)
        have = pair.subjects("a", "u0")
        expect(have == WANTED, f"the pair has {have}, and should have {WANTED}")


main(story)
