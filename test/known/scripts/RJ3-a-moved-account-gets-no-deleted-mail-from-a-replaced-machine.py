"""Apart, mail comes and is deleted on side b. That machine is replaced, the account moves to another pair, and the machine boots again.

Once it says to wipe it, `undelete` must bring that mail back. --control doesn't move the account.
"""
from dr_lib import expunge, shown
from fl_lib import *
from lg_lib import *


def story(trigger):
    with Fleet() as fleet:
        old, new = fleet.add_pair("p1"), fleet.add_pair("p2")
        fleet.add_account("u0", old)
        old.deliver("a", "u0", mail("early"))
        old.part()
        old.deliver("b", "u0", mail("wanted"))
        expunge(old, "b", "wanted")
        old.stop("b")
        former = image(old, "b")
        lose_machine(old, "b")
        old.link.heal()
        boot(old, "b")
        come_to_rest(old, 40)
        old.command("a", "loss", "acknowledge", "--yes")
        old.settle()
        if trigger:
            fleet.move("u0", new)
        boot_elsewhere(old, "former", former)
        done = within(30, lambda: re.search(r'"may_wipe": ?true', old.command("former", "status", "--json").stdout))
        print(done, problems(old, "former"), problems(old, "a"))
        if not done:
            raise Broken("the former machine never said to wipe it")
        owner = new if trigger else old
        print(owner.command("a", "undelete", address("u0")).stdout)
        expect("wanted" in shown(owner, "a"), f"the machine may be wiped, the old pair's status has {problems(old, 'a')}, and after `undelete` the account has {shown(owner, 'a')}")


main(story)
