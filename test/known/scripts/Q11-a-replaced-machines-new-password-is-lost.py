"""Apart, a password is changed on side b. Its machine is replaced, and later boots again. Before it says to wipe it, the pair must have that password.

--control changes it while linked.
"""
from dr_lib import shown
from lg_lib import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        if trigger:
            pair.part()
        pair.command("b", "account", "passwd", address("u0"), stdin="changed-password\n")
        if not within(10, lambda: pair.can_log_in("b", "u0", "changed-password")):
            raise Broken("the password did not change")
        pair.deliver("b", "u0", mail("late"))
        pair.stop("b")
        former = image(pair, "b")
        lose_machine(pair, "b")
        pair.link.heal()
        boot(pair, "b")
        come_to_rest(pair, 30)
        boot_elsewhere(pair, "former", former)
        done = within(30, lambda: '"may_wipe": true' in pair.command("former", "status", "--json").stdout.replace('":t', '": t'))
        print("may wipe:", done, problems(pair, "former"), problems(pair, "a"))
        if shown(pair, "a") != ["late"] and not pair.can_log_in("a", "u0", "changed-password"):
            raise Broken("the former machine did not hand over its mail")
        if not done and "keep its disk" not in pair.command("former", "status").stdout:
            raise Broken("the former machine neither ends nor warns")
        expect(pair.can_log_in("a", "u0", "changed-password"), f"the old password still opens the account; may_wipe is {done}, and a's status has {problems(pair, 'a')}")


main(story)
