"""Apart, a's clients move a delivery's copy and rename a folder. The side then takes 400,000 messages, for another account, and they undo
both steps. Its data disk is lost. Side b's copy in Work, which no client has touched, is gone (B1), and a deleted folder is back (D11).

In the control nothing comes between the steps.
"""

from mv_lib import *

CASES = [  # before the cut, apart, the undoing, and what is due
    (["a CREATE Work", "a script keep;"], ['b script fileinto "Work";', "a deliver once", "b deliver once", "a move INBOX Work"],
     ["a move Work INBOX"], {"INBOX": ["once"], "Work": ["once"]}),
    (["a CREATE Old", "a append Old m0"], ["b DELETE Old", "a RENAME Old New"], ["a RENAME New Old"], {}),
]


def story(trigger):
    with Pair() as pair:
        def stage(n):
            for i, case in enumerate(CASES):
                play(pair, f"u{i}", case[n])

        pair.up()
        stage(0)
        pair.settle()
        time.sleep(1)
        pair.part()
        stage(1)
        with pair.imap("a", "u7") as client:
            append_many(client, "INBOX", (f"f{n}" for n in range(400_000 if trigger else 0)))
        stage(2)
        pair.kill("a")
        shutil.rmtree(pair.data("a"))
        pair.data("a").mkdir()
        pair.start("a")
        pair.link.heal()
        pair.settle(180)
        time.sleep(3)
        found = [pair.subjects("b", f"u{i}") for i in range(len(CASES))]
        expect(found == [case[3] for case in CASES], f"the accounts have {found}; status is {'OK' if pair.all_well() else 'not OK'}")


main(story)
