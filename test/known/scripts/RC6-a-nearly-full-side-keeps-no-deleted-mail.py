"""Side b is 78% full. Mail comes and is deleted on side a while they are apart. Status then says that all is on both disks, and a's disk is lost.

--control gives b room.
"""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.prepare(users=2)
        pair.config("b").write_text(pair.config("b").read_text() + f'disk_budget = "{100 if trigger else 1000}MiB"\n')
        boot(pair, *SIDES)
        pair.settle()
        pair.deliver("a", "u1", *(mail(f"big {i}", 5_000_000) for i in range(22)))
        must_link(pair)
        pair.part()
        pair.deliver("a", "u0", mail("wanted", 100_000))
        expunge(pair, "a", "wanted")
        must_link(pair)
        time.sleep(5)
        said = pair.command("a", "status")
        print(said.stdout)
        pair.stop("a")
        put_disk(pair, "a")
        boot(pair, "a")
        must_link(pair)
        done = pair.command("b", "undelete", address("u0"))
        expect(shown(pair, "b") == ["wanted"], f"status had exited with {said.returncode}; `undelete` exits with {done.returncode}: {done.stdout.strip()[-200:]}")


main(story)
