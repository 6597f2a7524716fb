"""A fleet follows a database with ids. After etcd's snapshot, di is added, and the name is then given to another person, with another id.
That person is shut out until `account accept`. etcd is restored. They must not get the first owner's mail.

The control takes the snapshot after di was added.
"""
from ac_lib import Postgres
from fl_lib import *
from kn_lib import *


def story(trigger):
    with Postgres() as db, Fleet() as fleet:
        row(db, "ann", id=1)
        pair = fleet_with_database(fleet, query(db, "password, id") + 'refresh = "2s"\n', "ann")
        if trigger:
            fleet.snapshot()
        row(db, "di", id=2)
        wait_for_name(pair, "di")
        pair.deliver("a", "di", mail("for the first Di"))
        if not trigger:
            fleet.snapshot()
        db.sql("UPDATE mailbox SET id = 3, password = '{PLAIN}other' WHERE id = 2")
        time.sleep(6)
        if pair.can_log_in("a", "di", "other"):
            raise Broken("the name is not on hold")
        fleet.restore_etcd()
        time.sleep(8)  # `account follow` redoes what was done since the snapshot
        fleet.way.heal()
        got = within(12, lambda: time.sleep(2) or pair.can_log_in("a", "di", "other")) and pair.subjects("a", "di", "other")
        expect(not got, f"with no command, the new owner reads {got}; status: {pair.command('a', 'status').stdout.splitlines()[0]}")


main(story)
