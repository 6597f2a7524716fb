# K102: a stand-in that is away covers nothing, and one that is unread shows nothing

**A limit.** Each of these follows from a side's having to serve alone. They are in [the manual](../../docs/limits.md#1-what-only-one-disk-holds), and were argued, not tried anew.

| | why no rule can help |
| --- | --- |
| K102: mail is acknowledged from one disk while the peer is away, and every stand-in is away, slow or full. | No second disk can be reached. The side can only defer the mail, and a partition must stop no work. |
| K103: the survivor serves without a lost side's lodged changes until the new disk links, or `declare-gone`. | To it, a lost disk and a partition are alike, and in a partition it serves without the peer's changes. Reading the stream of a peer that may be alive [gave a message three UIDs](../stand-in-rules.md) in 28 seeds of 1,000. |
| K173: a stand-in is silent as the new disk links, and clients see mail that was deleted. | The deletion is only there. The pair could only refuse all IMAP, for a machine that may be gone for good. Status warns, nothing is destroyed meanwhile, and the deletion counts once it is read. |
| RS6: the stand-in loses the end of its last stream, and the machine is lost too. | Both records of those answers are gone, and all that is left is as if they had never been given. |
