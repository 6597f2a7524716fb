#!/usr/bin/env python3
"""15,000 messages are purged. Long after the retry window, a side that is rebuilt must have next to nothing of the empty account.

--control expunges them without --purge. `keep_deleted = 0` only stands for the 14 days.
"""

from tb_lib import *


def story(trigger):
    with Pair() as pair:
        give_room(pair)
        pair.up(users=1, settings='retry_window = "2s"\nkeep_deleted = "0s"')
        for sender in [background(pair.deliver, "a", "u0", *(mail(f"m{k}-{i}") for i in range(500))) for k in range(30)]:
            sender.join()
        pair.must("a", "mail", "expunge", address("u0"), "--folder", "*", "--every-message", *["--purge"] * trigger)
        time.sleep(30)
        replace_disk(pair, "b")
        pair.must("b", "backup", pair.folder / "backups")
        size = sum(file.stat().st_size for file in (pair.folder / "backups").rglob("*") if file.is_file())
        expect(size < 300_000, f"a rebuilt side with no mail has {size >> 10} KiB of metadata")


main(story)
