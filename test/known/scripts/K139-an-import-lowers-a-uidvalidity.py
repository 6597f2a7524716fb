"""A client has seen a folder here, and the import then brings the source's older folder of that name. --control makes the source's later."""
from harness import *


def create(pair):
    with pair.imap("a", "u0") as client:
        client.must("CREATE Work")
        client.must("APPEND Work", mail(pair.folder.name))
    time.sleep(3)


def story(trigger):
    with Pair() as pair, Pair() as source:
        for one in (source, pair) if trigger else (pair, source):
            one.up(users=1)
            create(one)
        before = pair.everything("a", "u0")["Work"][0]
        pair.must("a", "import", "imap", f"imap://127.0.0.1:{source.ports['a']['imap']}", "-", "--plain", stdin=f"{address('u0')}:secret\n")
        after = pair.everything("a", "u0")["Work"][0]
        print(before, after, source.everything("a", "u0")["Work"][0])
        expect(after >= before, f"Work's UIDVALIDITY went from {before} to {after}")


main(story)
