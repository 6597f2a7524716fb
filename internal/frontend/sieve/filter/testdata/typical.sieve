# Ten rules of the kind that a webmail editor writes. The lab's mail meets none, so all are tried.
require ["fileinto", "imap4flags", "envelope", "regex"];
if header :contains "x-spam-flag" "YES" { fileinto "Junk"; stop; }
if header :contains "list-id" "<announce.lists.example.org>" { fileinto "Lists/Announce"; stop; }
if header :contains "list-id" "<dev.lists.example.org>" { fileinto "Lists/Dev"; stop; }
if address :is "from" ["boss@example.com", "payroll@example.com"] { addflag "\\Flagged"; }
if address :domain :is "from" ["shop.example", "bank.example"] { fileinto "Money"; stop; }
if anyof (header :contains "subject" "invoice no.", header :contains "subject" "your receipt") { fileinto "Money"; stop; }
if allof (header :contains "from" "tracker@", header :matches "subject" "[issue *] *") { fileinto "Issues"; stop; }
if address :is ["to", "cc"] "team@example.com" { fileinto "Team"; stop; }
if header :regex "subject" "^(cron|alert) <.*>" { fileinto "Robots"; stop; }
if size :over 20M { addflag "$Large"; }
