# T31: five wrong assumptions about etcd, nginx and Postfix

**Fixed.**

- **Found by:** the review of 50b7ed17, against those programs' documents.

| showed | cause | fix | test |
| --- | --- | --- | --- |
| With one of three etcd members cut off from the others, commands failed or took over a minute. | The client asks the members in turn, and one without a leader keeps a request until its deadline. | Every request demands a leader. Such a member refuses before it does anything, so writes are repeated too. etcd's client repeats only reads. | `TestAMemberWithoutALeaderFailsNoCommand` |
| Importing 64 accounts with 800 aliases each failed with "request is too large", however often it was run. | Batches were bounded by operations only. | A batch is halved until it fits. One account that can't fit is a bad line. | `TestAccountsWithManyAliasesFitEtcdsRequests` |
| Through nginx an unknown name could be tried without end on one connection, unlogged. A real name's wrong password closed the connection, which showed who exists. | The router answered with `Auth-Wait`. | The router waits as a server does, logs `login failed`, and lets nginx close. A cap on the attempts would have left the difference. | `TestThroughNginxAnUnknownNameIsRefusedAsAWrongPasswordIs` |
| Postfix didn't find a side that only `/etc/hosts` has. | It asks only DNS, and our tests had turned DNS off. | `lmtp_host_lookup = native` in the shipped lines. | `TestPostfixFindsASideThatOnlyTheHostsFileKnows` |
| `reject_unverified_recipient` accepted mail for a full account, though the manual said that `at_rcpt` prevents it. | Postfix remembers a good probe for 31 days. | The manual names the policy service. | |

- **Left:** for the second or two until a member notices that it has no leader, it still keeps requests. A server answers more slowly after many wrong passwords, and the router doesn't.
