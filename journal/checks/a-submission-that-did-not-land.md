# A submission that did not land

99897a91 followed aa152845, and failed CI. Its commits are lost, and only its closing note is left. This page has all that the note names, with a rank by the rule of the lists of bugs:
1 loses or leaks mail, or answers wrongly, after plain use or one fault; 2 does so after several, or rarely; 3 is a wait, or small. Where the note gives no more than an id, the rank is a guess.

## Its fixes
Each had to be made again. [The list of bugs](../bugs/README.md) has their present states.

| bug | rank | |
| --- | --- | --- |
| HL1 | 2 | A survivor that dies in the rebuild loses its flags and deletions. |
| HL3 | 2 | UIDs jump by millions. **That cure let UIDNEXT go back** after two declarations and a loss (HL13), so try that on any other. |
| HL6, HL7 | 2 | Status is OK beside an unread stand-in; a former stand-in keeps a pair's files. |
| VT5, ST2 (on ST15's page) | 2, 3 | A missing volume's mail is called lost; status leaves out a refill. |
| PC5 | 2 | A move between accounts is repeated before a stand-in is read. |
| MU1, MU2, CK1 | 3 | Waits. **One of those cures, probably, slowed a narrowed path** (MU4), so soak `TestAPathThatHasNarrowedAHundredfold...` with any other. |

## The tests that failed by chance
| test | rank | |
| --- | --- | --- |
| `TestAPathThatHasNarrowedAHundredfold...` (MU4) | 3 | A regression of that work, so this tree never had it. Nor has the test any mark here. |
| `TestClientsWaitOnlyForTheirShare...` | 3 | [N2](../bugs/N2-a-busy-host-catches-up.md#the-syncs-that-nobody-waits-for): the wait is a fifth shorter. |
| `TestACatenateClaimsOnlyWhatItsPartsTake` | 3 | [CL15](../bugs/CL15-a-catenate-went-by-old-room.md), fixed. |
| `TestADeadVolumeStandsInForAPeerThatGoes...` | 3 | [VT8](../bugs/VT8-a-body-that-was-being-listed-passed-for-repaired.md), fixed. |

Both of the last two were races in the server. Neither showed in hundreds of repeats: each was found by reading what could give that one result, and then shown by a test that aims at the race.

## Bugs that it named, and that may be in this tree
**None has been shown here, so none has a test or a row in the known issues.** Their pages were lost with the commits.

| | rank | what the note says |
| --- | --- | --- |
| SD7 | 2 | A machine that started without its witness, and is then rolled back, can use UIDs again. A cure of one line had been tried on one seed. |
| HL12 | 3 | Seeds crawl at 9 to 50 Mbit/s on hosts that are short of CPU time. With 600 pairs on 60 machines a healing took 1.68 and 4.26 times a plain copy. It was reproduced in the window's model. |
| VT7 | 2 | A wrong answer that concerns volumes. No more is known. |
| its HL9 | 2 | A loss in a healing, which that work fixed. No more is known. The page of that id here is another bug's. |
| HL10, HL11, SV1 | 2 | Two losses, and wrong bytes. Most such finds were in that work's own changes. |
| seeds 9520008598, 9520010354, 9520010746, 9520009743 | 2 | They failed in its simulator, and lost no mail. The first two were probably the server's. A seed plays differently in this tree. |
| no id | 2 | The migration panics at a batch that is cut short, with a right checksum. |
| no id | 3 | Just after a rebuild, an account with much deleted mail stalled for 3.5 to 5.4 s on a starved machine. A cold volume's collection had not ended after 187 s. |

Its cure of KC4 and its borrowing of bodies between streams had leads of their own. Neither is in this tree.
