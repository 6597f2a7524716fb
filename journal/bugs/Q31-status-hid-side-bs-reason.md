# Q31: status didn't say why side b refused the link

**Fixed.**

- **Found by:** an independent check of the fixes to accounts.
- **Showed:** a new machine b made no link, as that would have mixed two people's mail ([Q7](Q7-a-new-machine-reused-a-key.md)). Status said only that the peer had closed the link. The reason was in b's log.
- **Cause:** status gave side a's reason alone, whenever a answered.
- **Fix:** it gives side b's too, if that is another.
- **Cost:** a longer line.
- **Test:** `TestStatusGivesSideBsReasonForBeingApart` (`status`).
