#!/usr/bin/env python3
"""The first LIST with STATUS after a cut waits for the lease, and then for one sync of the disk for each folder in turn.

--control cuts nothing.
"""

import time

from harness import *

FOLDERS = 4000


def story(trigger):
    with Pair() as pair:
        pair.up()
        with pair.imap("a", "u0") as client:
            for n in range(FOLDERS):
                client.must(f"CREATE F{n}")

            def listing():
                began = time.time()
                client.must('LIST "" * RETURN (STATUS (MESSAGES UIDNEXT))')
                return time.time() - began

            linked = listing()
            pair.settle()
            if trigger:
                pair.link.cut()
            took = max(listing() for _ in range(100))
        expect(took < 3, f"a listing took {took:.1f} s, and {linked:.2f} s before the cut")


main(story)
