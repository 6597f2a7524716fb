"""After etcd's snapshot, di is added and renamed to dora, and the name di goes to a newcomer. etcd is restored while `account follow` runs.
The operator redoes the commands, as the documents and status say. Both must get their own mail again.
The control takes the snapshot after di was added.
"""
from ac_lib import Postgres
from fl_lib import *
from kn_lib import *


def story(trigger):
    with Postgres() as db, Fleet() as fleet:
        row(db, "ann", id=1)
        pair = fleet_with_database(fleet, query(db, "password, id") + 'refresh = "1s"\n', "ann")
        if trigger:
            fleet.snapshot()
        row(db, "di", id=2)
        wait_for_name(pair, "di")
        pair.deliver("a", "di", mail("first"))
        if not trigger:
            fleet.snapshot()
        db.sql("UPDATE mailbox SET username = 'dora@example.test' WHERE id = 2")
        time.sleep(2)
        fleet.must("account", "rename", address("di"), address("dora"))
        row(db, "di", "other", id=3)
        time.sleep(3)
        fleet.must("account", "accept", address("di"))
        wait_for_name(pair, "di")
        pair.deliver("a", "di", mail("second"))
        fleet.restore_etcd()
        time.sleep(8)
        fleet.way.heal()
        taken = sum(time.sleep(0.1) or send(pair, "a", "dora", mail(f"new {i}")).startswith("250") for i in range(100))
        print(taken, "messages for dora got 250")

        def run(verb, *users):
            done = fleet.command("account", verb, *map(address, users))
            print(verb, *users, "->", done.returncode, done.stdout.strip())
            time.sleep(3)
            return done.returncode == 0

        if not run("rename", "di", "dora"):
            run("remove", "dora")  # the empty account that the follower has added
            run("rename", "di", "dora")
        run("accept", "di")
        run("accept", "dora")
        got = {user: (rcpt(pair, "a", user)[:3], pair.can_log_in("a", user, password) and pair.subjects("a", user, password))
               for user, password in (("dora", "secret"), ("di", "other"))}
        hers = (got["dora"][1] or {}).get("INBOX", [])
        expect("first" in hers and len(hers) == taken + 1 and got["di"] == ("250", {"INBOX": ["second"]}),
               f"{taken} messages for dora got 250 after the restore; after every command, RCPT and the mail are {got}")


main(story)
