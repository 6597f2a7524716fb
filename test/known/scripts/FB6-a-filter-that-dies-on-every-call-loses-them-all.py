#!/usr/bin/env python3
"""D35: the Junk hook hears each move at least once, and waits for a filter that is away.

For 10 s the filter hangs up on every POST, as its database is down. The trigger: it still answers other methods.
"""

import http.server

from harness import *


def story(trigger):
    heard, well = [], threading.Event()

    class Filter(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            subject = subject_of(self.rfile.read(int(self.headers["Content-Length"])))
            if well.is_set():
                heard.append(subject)
                self.send_response(200)
                self.end_headers()

        def do_HEAD(self):
            if trigger:
                self.send_error(405)

        def log_message(self, *_):
            pass

    with Pair() as pair, http.server.ThreadingHTTPServer(("127.0.0.1", port := free_port()), Filter) as server:
        background(server.serve_forever)
        pair.up(settings=f'junk.spam_url = "http://127.0.0.1:{port}/learnspam"')
        pair.deliver("a", "u0", *(mail(f"m{i}") for i in range(5)))
        with pair.imap("a", "u0") as client:
            client.must("SELECT INBOX")
            client.must("MOVE 1:* Junk")
        time.sleep(10)
        well.set()
        expect(within(20, lambda: len(heard) == 5), f"after an outage of 10 s the filter has heard {len(heard)} of 5 moves")


main(story)
