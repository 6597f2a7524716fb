"""A body is lost on both disks and given up. The sides part, a restores it, and b takes the MTA's retry. --control retries on a."""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        message = mail("one", 6_000_000)
        pair.link.narrow(2)
        pair.deliver("a", "u0", message)
        pair.must("a", "backup", pair.folder / "backups")
        time.sleep(1)
        pair.kill("a")
        pair.link.narrow(None)
        new_machine(pair, "a")
        for folder in (pair.folder / "a").glob("witness*"):
            shutil.rmtree(folder)
        boot(pair, "a")
        if not within(20, lambda: "lost on both" in pair.command("b", "loss").stdout):
            raise Broken("nothing was lost")
        if not within(20, lambda: pair.command("b", "loss", "acknowledge", "--yes").returncode == 0):
            raise Broken("the loss was not acknowledged")
        must_link(pair)
        pair.part()
        pair.must("a", "restore", "account", pair.folder / "backups", address("u0"), "--alone")
        pair.deliver("b" if trigger else "a", "u0", message)
        must_link(pair)
        expect(shown(pair, "a") == ["one"], f"the account has {pair.subjects('a', 'u0')}")


main(story)
