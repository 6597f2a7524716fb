# FD1: in a fleet, mail to the other form of an international domain was accepted, and never delivered

**Fixed.**

- **Found by:** an independent test of the router, with a real Postfix.
- **Showed:** `ann@bücher.test` was on p2. For `ann@xn--bcher-kva.test` the `mailbox` table said OK, and `transport` NOTFOUND. Postfix sent the mail to p1, and got 451 until it bounced.
- **Cause:** the router's list of the fleet's domains had each only as it was spelled, and is asked before `Lookup`, which knows both forms.
- **Fix:** both forms are one entry of that list. The quota service and the decoys for unknown names read it too.
- **Test:** `TestAnswers` (`route`), both ways.
