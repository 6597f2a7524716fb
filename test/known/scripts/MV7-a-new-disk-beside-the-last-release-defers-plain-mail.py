"""Side a runs 1.3.0, and b is rebuilt with this release over a narrow link. An account has 64,000 messages and no script.
All its new mail for INBOX gets 451 on b, after 3 s (D15; limits.md, section 4). In the control both sides run one release.
"""

from fd_lib import empty_disk
from el_lib import *


def story(trigger):
    with Pair() as pair:
        if trigger:
            pair.programs["a"] = os.environ["TWINBOX_1_3"]
        pair.up()
        with pair.imap("a", "u0", timeout=120) as client:
            append_many(client, "Sent", range(4000))
            client.must("SELECT Sent")
            for _ in range(4):
                client.must("COPY 1:* Sent")
        pair.settle()
        pair.link.narrow(2)
        empty_disk(pair, "b")
        pair.start("b")
        within(20, lambda: pair.listening("b"))
        time.sleep(1)
        with pair.lmtp("b") as client:
            replies = [client.deliver("u0", mail(f"new {i}"))[:3] for i in range(4)]
        expect(set(replies) == {"250"}, f"mail for INBOX, with no script, got {replies}")


main(story)
