#!/usr/bin/env python3
"""A pair on 1.1.0 takes its accounts from SQL, with no ids. One side is upgraded, starts, and says OK. Then a user changes her password.
She must go on logging in and getting mail, unless the new release has refused that configuration.

In the control the side restarts with 1.1.0.
"""

from ac_lib import *
from harness import *
from kn_lib import *


def story(trigger):
    with Postgres() as db, Pair() as pair:
        db.sql(f"INSERT INTO mailbox (username, password) VALUES ('{address('ann')}', '{{PLAIN}}secret')")
        pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
        up_with_database(pair, db.settings() + 'refresh = "1s"\naccounts = "SELECT username AS name, password FROM mailbox"\n', "ann")
        pair.stop("a")
        if trigger:
            del pair.programs["a"]
        pair.start("a")
        time.sleep(4)
        if not pair.running("a") or not pair.all_well():  # the operator has been told in time
            return print(pair.command("a", "status").stdout[:300])
        db.sql("UPDATE mailbox SET password = '{PLAIN}newer'")
        time.sleep(4)
        found = {side: (pair.can_log_in(side, "ann", "newer"), rcpt(pair, side, "ann")[:3]) for side in SIDES}
        expect(set(found.values()) == {(True, "250")}, f"her login and RCPT get {found}")


main(story)
