"""Apart, a renames Old to New. On b a client adds a message to Old, and then deletes that folder. Side a has never had that message.
On a link it stays deleted. If a's data disk is lost first, it is back (B7, D11). The control loses no disk.
"""

from mv_lib import *

BEFORE = ["a CREATE Old", "a append Old m0"]
CASES = [
    (BEFORE, ["a RENAME Old New", "b append Old unwanted", "b DELETE Old"], {"New": ["m0"]}),
]
main(lambda trigger: check(CASES, lose=trigger and "a"))
