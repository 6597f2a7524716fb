# The promises, after the last fixes

Somebody who wrote none of the code made about 80 runs, on 90f9672 to 9421e44, at loads of 70 to 230. None lost, doubled or revived mail beyond the documents' limits, or gave one UID to two messages.
They found B26 and A3. R8, R11, Y4, J14 and N1 still broke promises.
