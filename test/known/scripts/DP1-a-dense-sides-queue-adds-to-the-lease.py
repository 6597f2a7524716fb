#!/usr/bin/env python3
"""Side a has one core, and gets as many small commands as it can answer within a lease. Side b dies just then. None may take over 3 s.

--control leaves side b running.
"""

import os
import time

from harness import *

USERS = 100


def longest_wait(sessions):
    began = time.monotonic()
    for thread in [background(session.must, "SEARCH HEADER X-Absent word") for session in sessions]:
        thread.join()
    return time.monotonic() - began


def story(trigger):
    with Pair() as pair:
        pair.up(users=USERS)
        sessions = []
        for user in (f"u{n}" for n in range(USERS)):
            pair.deliver("a", user, b"X-Filler: some words\r\n" * 3000 + mail(user))
            sessions.append(pair.imap("a", user))
            sessions[-1].must("SELECT INBOX")
        pid = str(pair.processes["a"].pid)
        cores = sorted(os.sched_getaffinity(0))

        def confine(*to):
            subprocess.run(["taskset", "-apc", ",".join(map(str, to)), pid], capture_output=True)

        took = 0
        while took < 1.8:
            confine(*cores)
            for session in sessions:
                session.must("COPY 1:* INBOX")
            confine(cores[-1])
            took = min(longest_wait(sessions) for _ in range(2))
        pair.settle()
        if trigger:
            pair.kill("b")
        took = longest_wait(sessions[:int(USERS * 1.8 / took)])
        expect(took < 3, f"a command took {took:.1f} s")


main(story)
