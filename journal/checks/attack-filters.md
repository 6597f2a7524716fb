# Attack on the fixes for filters and dismissals

K4, K5, M3, X1, X2, X3, X6, X7, N7, I1 and I6, by somebody who wrote none of them. Each [bug's file](../bugs) has the details.

## What broke
| | |
| --- | --- |
| K5 | Merged twins each brought a copy, and deleting the INBOX stand-in of `user+Folder@` mail took the folder's. Both are fixed. |
| K5 | Every pass of a move carried a week's memos. Fixed. |
| X6 | A retry to an alias was filed anew if its first attempt had met no script. Fixed, but for attempts that 101206c took. |
| N7 | A forged field kept mail from an operator's archive. Fixed with a seal. |
| N3 | A refused COPY wrote all that fitted. Fixed. |

## What was run
- A rolling upgrade from 101206c with real processes: seven messages of as many kinds of filing, each retried on both sides after each side's upgrade. Nothing was filed or sent again.
- The simulator, bent so that every seed deletes and remakes the folders that scripts file in: 6,000 seeds dropped 4,252 doubles, and none failed. 20,000 seeds as they are dropped none, so only the tests in `node` guard that rule.
  A first draft dropped both copies, when a deletion's passage had moved one. So the copy that is kept must be the lower folder's, and never have moved.
- The bully's `copies` and its four new attacks, timed, once each, on a loaded machine. Nobody was refused; see [N3](../bugs/N3-others-miss-their-100-ms.md) for the times.
- Not run: aliases in the simulator, which has none; a real move of a filtered account with a week's mail; a flood within one class of size.

## Tests that the fixes changed
| | |
| --- | --- |
| facts-filters.txt, `TestScriptsAndFilingsMergeAfterAPartition` | As strict. They had pinned the loss of a copy, and still name every folder's contents. |
| `TestARedirectDoesNotLoop` | Stricter: any error once passed, and now the mail must be kept and not forwarded. |
| The simulator's `Misnamed` | Sound. It looks only at lines that create, which are the only ones that name a copy. Its mutation fails 252 of 10,000 seeds. |
| The simulator's `Retried` | It skips a retry that is known by a post. `Unsent` and `SentTwice` cover those. |

With their fixes taken out, the tests of K4, X2 and I1 fail (I1's by not ending), and so do the new ones of K5, X6, N3 and ManageSieve's I6.

## Tests that this attack changed
The judge lets a poured copy go, and its flags pass on, only if the same delivery has a copy in the lower twin. `TestAForgedLoopSkipsNoScript` makes its loop with a real seal,
as the forged field now stops nothing. The test of a redirect's header expects the seal too.

## A second look
- **K5 lost mail, and is fixed.** The side that had not filed a double showed both copies until the peer's drop came. Deleting the one that the peer kept lost both. Now each side drops the double at once.
  Both copies share one body, so a kept copy never lacks a body that its double has.
- **Not tested:** if a client has moved the kept copy while the peer's drop is on its way, it can for that while see both, in two folders.
- **The judge was too loose.** It let a double go even if the kept copy was nowhere, and now demands that this is shown or was deleted. It still can't tell whether that deletion's client had been shown both, so only `merge`'s test guards that.
- **The simulator, bent** so that every seed files letters in twins and meddles with them: the judge then fails a double that a client moved while the peer dropped it, and that is rightly rescued (3% of seeds before this fix, 7% after).
  With that one rescue allowed for, 4,000 seeds passed. The judge in the tree makes no such allowance.
- **N7's seal** was only read, and nothing was found.
