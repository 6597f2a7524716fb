#!/usr/bin/env python3
"""With side b down, a user makes a folder, fills it with 65,536 messages, and renames it.

The server may not grow by 100 MB for that. In the control the folder was made before the outage.
"""

import re

from harness import *


def peak_mb(pair):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pair.processes['a'].pid}/status").read_text())[1]) >> 10


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        with pair.imap("a", "u0", timeout=300) as client:
            if trigger:
                pair.stop("b")
            client.must("CREATE New")
            pair.stop("b")
            client.must("APPEND New", mail("old"))
            client.must("SELECT New")
            for _ in range(10):
                client.must("COPY 1:* New")
            for _ in range(63):  # small copies keep the peak low
                client.must("COPY 1:1024 New")
            client.must("UNSELECT")
            before = peak_mb(pair)
            client.must("RENAME New Archive2026")
        grown = peak_mb(pair) - before
        print(f"from {before} MB it grew by {grown}")
        expect(grown < 100, f"for one RENAME the only server grew by {grown} MB")


main(story)
