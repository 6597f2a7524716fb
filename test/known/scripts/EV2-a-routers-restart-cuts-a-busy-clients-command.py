"""Eight clients near a router each APPEND one message after another, which takes 1.2 s each. The router is restarted as the manual says.
It goes on passing new commands until --drain is over, and then cuts those that are under way. Some of those are saved, with no answer.

docs/fleet.md: "ends each session after its present command, within --drain". The control restarts nothing.
"""

from fd_lib import *


def story(trigger):
    with Fleet() as fleet:
        pair = fleet.pairs["p1"] = fleet.stack.enter_context(Pair())
        pair.name, pair.link = "p1", FarLink()
        pair.link.delay = 0.1
        pair.prepare(users=0)
        fleet.register(pair)
        for side in SIDES:
            fleet.enlist(pair, side)
            pair.start(side)
        pair.settle()
        users = [f"u{i}" for i in range(8)]
        fleet.add_accounts(users, pair)
        router = Router(fleet)
        within(10, lambda: router.login(address(users[-1])).ok)
        answered, ended, over = dict.fromkeys(users, 0), {}, threading.Event()

        def upload(user):
            time.sleep(users.index(user) * 0.15)
            with contextlib.suppress(OSError), router.imap(user) as client:
                message = mail(user)
                while not over.is_set():
                    client.socket.sendall(b"t APPEND INBOX {%d+}\r\n" % len(message) + message)
                    time.sleep(1)
                    client.socket.sendall(b"\r\n")
                    if client.line().startswith(b"t OK"):
                        answered[user] += 1
            ended[user] = time.monotonic()

        threads = [background(upload, user) for user in users]
        time.sleep(2)
        if trigger:
            router.start("new")
            fleet.host.signal("route", signal.SIGTERM)
        began = time.monotonic()
        within(35, lambda: len(ended) == len(users))
        over.set()
        for thread in threads:
            thread.join()
        time.sleep(1)
        print("ended after", sorted(round(at - began, 1) for at in ended.values()))
        unanswered = [user for user in users if router.imap(user).count() != answered[user]]
        cut = [user for user in users if 29 < ended[user] - began < 33]
        expect(not cut, f"{len(cut)} of 8 clients went on until the end of the drain, and were cut off in an APPEND; {len(unanswered)} of those were saved")


main(story)
