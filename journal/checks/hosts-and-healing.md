# Hosts and healing, read

A second reader of the agent, the runners, the healer, the fleet's commands, and the three pages of the manual. None of what it found was in a release.

## Found and mended
| what | how it was shown | the cure |
| --- | --- | --- |
| **A wipe of other pairs' mail.** An adopted side's folder is emptied when it moves, whatever is in it. A host with one disk would have its volume in there, as in `/srv/twinbox/fleet`. | Read. `TestNothingElseLiesWhereAnAdoptedSideWillBeWiped` | `host adopt` and `host join` refuse folders that lie in one another, through links too. |
| **A side lodged where its peer no longer read,** if its agent had not followed a change of stand-in. The old one also stopped admitting the pair as soon as both sides were safe. | `TestMailIsReadThatASideLodgedWithTheStandInOfAnEarlierOrder`, on real processes. Without `last_stand_in` both sides lack acknowledged mail, and status says OK. | See below. |
| **A survivor that restarted forgot that a stand-in was unread.** One that had fallen silent with the lost side was then replaced, and never read. | Read. `TestAStandInThatFellSilentWithASideIsKeptUntilItIsRead` | The order remembers a loss, until both sides have read their stand-ins. |
| **`host drain` said "can be switched off"** of the stand-in of a pair that lacked a side, or had not read it. The healer plans no step then, which passed for done. | Read. `TestAPairThatLacksASideCountsOnItsStandIn`, and the real test above | It waits, and names the pair. |
| An adopted side with two stand-ins took the fleet's only at its next restart, and its peer at another time. | Read | `host adopt` refuses it. |
| After a crash in an adoption, the agent could give its ports to another copy. | `TestAnAdoptionThatBrokeOffKeepsItsPorts` | The draft keeps its slot. The real test now repeats the command from both later steps. |

## A change of stand-in
The rule is that each side reads wherever the other may lodge. The order keeps the last stand-in, which sides only read (`last_stand_in`), until both report the new one. No other change begins before that.

| not chosen | why |
| --- | --- |
| Set the order back to what the absent side last reported. | It may have moved since, and died before it said so. |
| Both switch at a word over the link. | The last word can be lost, so one must still read both. |
| Both in `stand_in` for a while. | A side's writers are fixed at its start, and an idle one would count as a stand-in that is away. |

**Wrong guess:** that a folder in the place of the draft stops an agent from writing a configuration. An empty one is removed, so the test's first runs failed with and without the cure, and showed nothing.

## Also checked
- `make package` passes, with the three new units in the package.
- `TestTheGuidesRoles` is as strict as it was: its `etcdctl` lines are the same, and only their file is another.
- `Side.Hasten` has two mutations now. Nothing had tested that it waits until the side is alone.

## Left
- Four more findings have pages: [HL8](../bugs/HL8-a-side-and-its-stand-in-could-be-stopped-together.md), [HL5](../bugs/HL5-a-restart-hid-an-unread-stand-in.md), [HL6](../bugs/HL6-status-is-ok-though-the-survivor-never-heard-of-a-stand-in.md) and [HL7](../bugs/HL7-a-former-stand-in-keeps-a-pairs-streams.md).
- Still no real systemd has run the units. TC2's cure and the roles were only read, with no finding, and the manual was followed only as far as `test/agent` does.
