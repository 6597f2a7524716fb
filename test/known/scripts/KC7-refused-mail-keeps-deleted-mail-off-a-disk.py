"""Apart, mail comes and is deleted on side a. As they meet, side b is refusing a flood for one account's quota. Status then says OK, and a's disk is lost.

`undelete` must bring the message back. --control has no flood.
"""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=2, settings='disk_budget = "100MiB"', accounts="full@example.test:{PLAIN}secret::::::userdb_quota_rule=*:storage=1M\n")
        pair.deliver("a", "u1", *(mail(f"big {i}", 5_000_000) for i in range(12)))
        pair.settle()
        pair.part()
        pair.deliver("a", "u0", mail("wanted", 100_000))
        expunge(pair, "a", "wanted")
        over = threading.Event()

        def flood():
            while trigger and not over.is_set():
                with pair.lmtp("b") as client:
                    client.deliver("full", mail("refused", 8_000_000))

        floods = [background(flood) for _ in range(2)]
        time.sleep(4)
        pair.link.heal()
        time.sleep(6)
        over.set()
        for one in floods:
            one.join()
        pair.settle()
        time.sleep(15)
        said = pair.command("a", "status")
        print(said.stdout)
        pair.stop("a")
        put_disk(pair, "a")
        boot(pair, "a")
        must_link(pair)
        done = pair.command("b", "undelete", address("u0"))
        expect(shown(pair, "b") == ["wanted"], f"status had exited with {said.returncode}; `undelete` exits with {done.returncode}: {done.stdout.strip()[-200:]}")


main(story)
