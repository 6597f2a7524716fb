"""D3: a full disk allows reading. Side a is alone, and has taken 12,000 messages for one account. Another program then keeps its disk full,
and it is restarted twice. That user opens INBOX, and so does another, who has one message.

The control restarts it once. It takes root.
"""

from harness import *
from st_lib import Disk, own_mounts


def story(trigger):
    with Pair() as pair:
        pair.prepare(users=2)
        disk = Disk(pair, pair.folder / "a" / "disk", 600)
        pair.data("a").rmdir()
        (disk.path / "data").mkdir()
        pair.data("a").symlink_to(disk.path / "data")
        for side in SIDES:
            pair.start(side)
        pair.settle()
        pair.stop("b")
        pair.deliver("a", "u0", *(mail(f"m{i}") for i in range(12_000)))
        pair.deliver("a", "u1", mail("one"))
        time.sleep(3)

        def fill():
            while not done.wait(0.001):
                disk.fill()

        done = threading.Event()
        pair.at_end.callback(background(fill).join)
        pair.at_end.callback(done.set)
        time.sleep(2)
        for _ in range(1 + trigger):
            pair.stop("a")
            pair.start("a")
            expect(within(30, lambda: pair.listening("a")), "it opens no port")
        replies = {}
        for user in "u0", "u1":
            with Imap(pair.ports["a"]["imap"]) as client:
                client.login(user)
                if (reply := client.ask("SELECT INBOX")).ok:
                    reply = client.ask("FETCH 1 BODY[]")
                replies[user] = str(reply)
        print({path.name: path.stat().st_size for path in (pair.data("a") / "outbox").iterdir()}, pair.log("a")[-1200:])
        expect(all(reply.startswith("OK") for reply in replies.values()), f"reading gets {replies}")


own_mounts()
main(story)
