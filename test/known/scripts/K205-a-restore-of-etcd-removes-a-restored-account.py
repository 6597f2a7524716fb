"""An account is removed, etcd is saved, and the account is restored. etcd then goes back to that snapshot, and nobody redoes the command.

Its mail must not be erased. `keep_removed` is 20 s. --control saves etcd after the account is back.
"""
from fl_lib import *


def story(trigger):
    with Fleet() as fleet:
        pair = fleet.add_pair("p1", settings='keep_removed = "20s"')
        fleet.add_accounts(["u0", "u1"], pair)
        pair.deliver("a", "u0", mail("one"))
        fleet.must("account", "remove", address("u0"))
        time.sleep(3)
        fleet.snapshot()
        fleet.must("account", "restore", address("u0"))
        if not within(15, lambda: all(pair.can_log_in(side, "u0") for side in SIDES)):
            raise Broken("the account did not come back")
        if not trigger:
            fleet.snapshot()
        fleet.restore_etcd()
        fleet.way.heal()
        time.sleep(45)
        with pair.lmtp("a") as client:
            reply = client.deliver("u0", mail("two"))
        print(reply, pair.command("a", "status").stdout[:600], fleet.command("account", "list").stdout)
        print(fleet.command("account", "restore", address("u0")).stdout)
        found = within(10, lambda: pair.can_log_in("a", "u0")) and pair.subjects("a", "u0")
        expect(found == {"INBOX": ["one"]} or not trigger and found == {"INBOX": ["one", "two"]}, f"after `keep_removed`, `account restore` does not bring the mail back: {found}")
        expect(not reply.startswith("5"), f"its mail gets '{reply}', and status exits with {pair.command('a', 'status').returncode}")


main(story)
