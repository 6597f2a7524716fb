"""A drill clones side a, key and witness and all, and expunges a message. The real side a stops, and the clone reaches b.

--control gives the clone a key of its own.
"""
from dr_lib import *
from harness import *


def put_machine(pair, side, copy):
    """Gives a stopped side a whole image. The witness keeps its inode, as it does under a hypervisor."""
    home = pair.folder / side
    put_disk(pair, side, copy)
    for file in home.iterdir():
        if file.is_file() and not (copy / file.name).exists():
            file.unlink()
    for file in copy.iterdir():
        if file.is_file() and file.name != "twinbox.toml":
            shutil.copy2(file, home / file.name)


def story(trigger):
    with Pair() as pair, Pair() as drill:
        pair.up()
        pair.deliver("a", "u0", mail("precious"))
        pair.settle()
        time.sleep(3)
        drill.prepare()
        put_machine(drill, "a", image(pair, "a"))
        if not trigger:
            (drill.folder / "a/pair.key").write_text(secrets.token_hex(32))
        boot(drill, "a")
        expunge(drill, "a", "precious")
        drill.stop("a")
        pair.kill("a")
        drill.config("a").write_text(pair.config("a").read_text())
        drill.start("a")
        come_to_rest(pair, 10)
        found = shown(pair, "b")
        expect(found == ["precious"], f"side b shows {found}, and status exits with {pair.command('b', 'status').returncode}")


main(story)
