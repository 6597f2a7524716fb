package config

// SASL is the [sasl] table: where an MTA has its senders' passwords checked.
type SASL struct{ Listener }

// Quota is the [quota] table. Its listener is for Postfix's policy service.
type Quota struct {
	Listener
	Default Size `toml:"default"`
	Reply   int  `toml:"reply"`
	AtRcpt  bool `toml:"at_rcpt"`
}

// The replies to mail for a full account.
const (
	DeferFull  = 452
	BounceFull = 552
)

func (k *checker) postfix(c *Config) {
	k.mayListen("sasl.listen", c.SASL.Listen)
	k.mayListen("quota.listen", c.Quota.Listen)
	k.want(c.Quota.Reply == DeferFull || c.Quota.Reply == BounceFull, "quota.reply", "must be 452, to defer, or 552, to bounce")
}
