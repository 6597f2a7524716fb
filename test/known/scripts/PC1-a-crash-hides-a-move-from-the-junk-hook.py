#!/usr/bin/env python3
"""A side is killed while users move mail to Junk. Some moves stand on both sides, and the hook never hears of them."""

import http.server

from harness import *
from rp_lib import append_all

USERS, MESSAGES, ROUNDS = 8, 500, 5


def story(trigger):
    heard = set()

    class Filter(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            heard.add(subject_of(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    def report_spam(user):
        with pair.imap("a", user) as client:
            client.must("SELECT INBOX")
            for _ in range(MESSAGES // ROUNDS):
                if not client.ask("MOVE 1 Junk").ok:
                    return
                answered.append(user)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Filter)
    background(server.serve_forever)
    with Pair() as pair:
        pair.up(users=USERS, settings=f'junk.spam_url = "http://127.0.0.1:{server.server_port}/spam"')
        users = [f"u{n}" for n in range(USERS)]
        for user in users:
            with pair.imap("a", user) as client:
                append_all(client, "INBOX", [mail(f"{user}-{k}") for k in range(MESSAGES)])
        for _ in range(ROUNDS):
            answered = []
            clients = [background(report_spam, user) for user in users]
            while len(answered) < 100 and any(client.is_alive() for client in clients):
                time.sleep(0.001)
            if trigger:
                pair.kill("a")
                pair.start("a")
            for client in clients:
                client.join()
            pair.settle()
        moved = {subject for user in users for subject in pair.subjects("b", user).get("Junk", [])}
        if not moved:
            raise Broken("nothing was moved")
        within(70, lambda: moved <= heard)
        expect(moved <= heard, f"{len(moved)} messages were moved to Junk, and the hook never heard of {len(moved - heard)}")


main(story)
