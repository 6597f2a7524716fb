#!/usr/bin/env python3
"""D25, D17: a catch-up resumes, so the sides converge over a link that keeps breaking.

Apart, each side shows 8,191 new messages in one account. Then each link ends once it has carried 70 KB. One that stays needs about 320 KB.
The budget is in bytes, and not in seconds, so that a busy machine changes nothing. In the control the link stays.
"""

from harness import *

DOUBLINGS, EACH_LINK, LINKS = 13, 70_000, 18


class BreakingLink(Link):
    def __init__(self, pair):
        super().__init__()
        self.peer_ports = [pair.ports[side]["peer"] for side in SIDES]
        self.carried, self.breaks_at = 0, None

    def forward(self, target, ends="ab"):
        """Leaves out the way to the admin ports, so that only the link's bytes count."""
        return super().forward(target, ends) if target in self.peer_ports else target

    def _pump(self, source, sink, sender):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(4096):
                time.sleep(len(data) / 120_000)
                sink.sendall(data)
                self.carried += len(data)
                if self.breaks_at and self.carried >= self.breaks_at:
                    self.breaks_at = self.carried + EACH_LINK
                    self.cut()
                    self.heal()
        hang_up(source, sink)


def story(trigger):
    with Pair() as pair:
        link = pair.link = BreakingLink(pair)
        pair.up(users=1, settings="mail_log = false")
        pair.deliver("a", "u0", mail("old"))
        pair.everything("b", "u0")
        pair.settle()
        pair.part()
        for side in SIDES:
            with pair.imap(side, "u0", timeout=120) as client:
                for _ in range(DOUBLINGS):
                    client.must("SELECT INBOX")
                    client.must("COPY 1:* INBOX")
                client.must("SELECT INBOX")
        link.carried, link.breaks_at = 0, trigger and EACH_LINK
        link.heal()

        def caught_up():
            carried = link.carried
            if pair.command("a", "status").returncode == 0:
                return True
            expect(carried < LINKS * EACH_LINK, f"{LINKS} links have carried {carried // 1000} KB, and the account has not joined")

        if not within(200, caught_up):
            raise Broken("the sides have stopped linking")
        print(f"the account joined after {link.carried // 1000} KB")


main(story)
