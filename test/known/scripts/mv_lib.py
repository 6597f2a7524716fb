"""Short stories, each in an account of its own, played while the sides are apart."""

from el_lib import *

REQUIRE = 'require ["fileinto", "mailbox", "envelope", "subaddress", "variables"]; '
OLD = os.environ.get("TWINBOX_1_3")


def play(pair, user, steps):
    """A step is a side and one of: script TEXT, deliver SUBJECT [+TAG], append FOLDER SUBJECT, move FROM TO [N], expunge FOLDER [N], or IMAP."""
    for step in steps:
        side, verb, rest = step.split(" ", 2)
        words = rest.split()
        if verb == "script":
            put_script(pair, side, user, (REQUIRE + rest).encode())
        elif verb == "deliver":
            pair.deliver(side, user + "".join(words[1:]), mail(words[0]))
        else:
            with pair.imap(side, user) as client:
                if verb == "append":
                    client.must(f"APPEND {words[0]}", mail(words[1]))
                elif verb in ("move", "expunge"):
                    (move if verb == "move" else expunge)(client, *words)
                else:
                    client.must(f"{verb} {rest}")


def check(cases, lose=None, old=None):
    """Each case is the steps before the cut, those after it, and the mail that is due in the end."""
    with Pair() as pair:
        if old:
            pair.programs[old] = OLD
        pair.up()
        for i, (before, _, _) in enumerate(cases):
            play(pair, f"u{i}", before)
        pair.settle()
        time.sleep(1)
        pair.part()
        for i, (_, apart, _) in enumerate(cases):
            play(pair, f"u{i}", apart)
        if lose:
            pair.kill(lose)
            shutil.rmtree(pair.data(lose))
            pair.data(lose).mkdir()
            pair.start(lose)
        pair.meet()
        time.sleep(3)
        wrong = []
        for i, (_, _, due) in enumerate(cases):
            found = [pair.subjects(side, f"u{i}") for side in SIDES]
            print(f"u{i}: due {due}, found {found}")
            if found != [due, due]:
                wrong.append(f"u{i} has {found[0]}")
        expect(not wrong, f"{'; '.join(wrong)}; status is {'OK' if pair.all_well() else 'not OK'}")
