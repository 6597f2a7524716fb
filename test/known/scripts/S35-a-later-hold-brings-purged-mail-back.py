"""A message is purged, and then the account is put under a legal hold. Side b is restored from a backup from before the purge.

`undelete` must not bring the message back. --control sets no hold.
"""
from dr_lib import *
from harness import *


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.deliver("a", "u0", mail("other"), mail("payroll"))
        pair.settle()
        pair.must("b", "backup", pair.folder / "backups")
        pair.must("a", "mail", "expunge", address("u0"), "--folder", "*", "--subject", "payroll", "--purge")
        time.sleep(3)
        if trigger:
            pair.must("a", "account", "set", address("u0"), "--legal-hold")
        pair.settle()
        pair.stop("b")
        put_disk(pair, "b")
        pair.must("b", "restore", "server", pair.folder / "backups")
        boot(pair, "b")
        must_link(pair)
        if not within(20, lambda: pair.command("a", "undelete", address("u0")).returncode == 0):
            raise Broken("`undelete` fails")
        expect(shown(pair, "a") == ["other"], f"purged mail is back: {shown(pair, 'a')}")


main(story)
