"""Apart, side b adds ann. Side a, which has declared b gone, adds another ann and renames her. Neither may read the other's draft afterwards.

--control has side b add another name.
"""
from harness import *


def add(pair, side, name):
    pair.command(side, "account", "add", address(name), stdin=f"password-{side}\n")
    if not within(10, lambda: pair.can_log_in(side, name, f"password-{side}")):
        raise Broken(f"side {side} did not add {name}")
    with pair.imap(side, name, f"password-{side}") as client:
        client.must("APPEND Drafts", mail(f"draft of {side}"))


def story(trigger):
    with Pair() as pair:
        pair.up(users=1)
        pair.part()
        add(pair, "b", "ann" if trigger else "bob")
        pair.must("a", "declare-gone", "--yes")
        add(pair, "a", "ann")
        print(pair.command("a", "account", "rename", address("ann"), address("anne")).stdout)
        pair.link.heal()
        within(20, pair.all_well)
        time.sleep(3)
        for owner in SIDES:
            for name in "ann", "anne", "bob":
                if pair.can_log_in("a", name, f"password-{owner}"):
                    found = pair.subjects("a", name, f"password-{owner}")
                    print(owner, name, found)
                    expect(found == {"Drafts": [f"draft of {owner}"]}, f"the person whom side {owner} added reads {found} as {name}; status exits with {pair.command('a', 'status').returncode}")


main(story)
