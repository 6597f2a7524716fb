#!/usr/bin/env python3
"""D3: a full disk allows reading and deleting. Another program keeps side a's disk full, and the server is restarted twice.

--control restarts it once. It takes root.
"""

from ds_lib import *


def story(trigger):
    with Pair() as pair:
        pair.prepare(users=1)
        disk = data_on_disk(pair, "a")
        start_both(pair)
        pair.deliver("a", "u0", mail("one"))
        time.sleep(2)
        keep_full(pair, disk)
        time.sleep(2)
        for start in range(1, 2 + trigger):
            pair.stop("a")
            pair.start("a")
            expect(comes_up(pair, "a"), f"restart {start} opens no port. The log ends with: {pair.log('a').splitlines()[-1][-200:]}")
            expect(pair.subjects("a", "u0") == {"INBOX": ["one"]}, "the mail can't be read")


own_mounts()
main(story)
