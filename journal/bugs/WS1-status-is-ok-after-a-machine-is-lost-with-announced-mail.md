# WS1: status says OK after a machine is lost with mail that it had given notice of

**Fixed.**

- **Seen:** A side answers for mail while its peer lags, or links with a backlog. Its machine is then lost, witness and all, and no third machine keeps a stand-in. After the rebuild the mail is gone, and status says OK.
- **Cause:** Only the lost side's witness kept the fact. The survivor had notices that were never met, and forgot them with the link.
- **Fix:** The survivor [keeps on disk](../../internal/core/protocol/arrears.go) that a notice, or the backlog of a hello, has not come. That is critical once the machine is declared gone or has a successor, until its mail turns up or the loss is acknowledged. [The journal](../a-loss-is-never-ok.md#the-survivor-as-a-witness) has the choices.
- **Left:** Nobody can know what a lost machine took after its last link, unless a third machine has it. A survivor that loses power at the same moment forgets the notices of the last lease.
- **Test:** `TestTheSurvivorTellsOfMailThatALostMachineHadGivenNoticeOf`, and the one after it.
