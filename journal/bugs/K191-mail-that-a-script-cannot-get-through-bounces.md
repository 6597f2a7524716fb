# K191: mail that a script can't get through is deferred until it bounces

**A limit.** Rank 2. By reading.

- **Shows:** a script's tests take more than their allowance on one message. It gets `451 4.2.1` until the MTA gives up, or the script is shortened. The log names the script.
- **Why no cure:** the server can file such mail without the script's verdict, work on without a bound, or not take it. The first lets a sender switch any filter off by padding a message, as DC1 and LM6 did. The second lets one account and one sender take a core for good. So it is not taken. It is never acknowledged, so its sender hears of it.
- **Test:** `TestAMessageThatCannotBeTestedIsNotTheScriptsFault`.
