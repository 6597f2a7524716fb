# SF2: one SELECT spent the reserve for starts on a full disk

**Fixed.** Rank 2. Found by an independent test of the fix of EB5, which did not cause it.

- **Promise:** D3: a full disk allows reading.
- **Showed:** a lone side had 12,000 new messages, and another program kept its disk full. After one restart the user selected INBOX. The second start opened no port.
- **Cause:** the first start took two of the three large spares, and numbering that mail took the third for a log. The second start had none for its table.
- **Fix:** a fourth, which is made last, and only if the disk has ample room.
- **Cost:** 35 MiB. The reserve is still finite: a further run that writes as much spends it, and the next start waits for room.
- **Test:** `TestASecondStartOnAFullDiskHasRoomForALargeFlush`.
