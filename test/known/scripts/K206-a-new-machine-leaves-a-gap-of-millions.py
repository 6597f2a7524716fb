"""Side b's machine is lost, and a new one turns up, with no registrar. --control loses only the data disk."""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.deliver("a", "u0", mail("before"))
        pair.settle()
        pair.kill("b")
        new_machine(pair, "b") if trigger else put_disk(pair, "b")
        boot(pair, "b")
        must_link(pair)
        pair.deliver("a", "u0", mail("after"))
        uids = [uid for uid, _, _ in pair.everything("a", "u0")["INBOX"][1]]
        expect(max(uids) < 2_000_000, f"INBOX has the UIDs {uids}")


main(story)
