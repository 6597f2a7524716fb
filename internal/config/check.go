package config

import (
	"time"
)

// checker collects what is wrong with the values of a file that parses.
type checker struct {
	path     string
	lines    map[string]int
	problems []error
}

func (k *checker) all(c *Config) {
	k.want(c.SideName == "a" || c.SideName == "b", "side", `must be "a" or "b"`)
	k.required("data", c.Data)
	if c.InFleet() {
		k.fleet(c)
	} else {
		k.required("accounts", c.Accounts)
	}
	if k.required("witness", c.Witness) {
		k.want(!within(c.Data, c.Witness), "witness",
			"must lie outside the data folder, or it can't tell when that folder is an old copy")
	}
	k.volumes(c)
	k.uids(c.UIDs)
	k.want(c.CacheSize == 0 || c.CacheSize >= 128<<20, "cache_size", "must be at least 128MiB")
	k.want(c.MaxMessageSize > 0 && c.MaxMessageSize < 2<<30, "max_message_size", "must be above 0 and below 2GiB")
	k.want(c.MaxAccountMessages > 0, "max_account_messages", "must be above 0")
	k.want(c.RetryWindow.Duration > 0, "retry_window", "must be above 0")
	k.want(c.KeepTombstones.Duration >= 0, "keep_tombstones", "can't be negative")
	k.want(c.KeepRemoved.Duration > 0, "keep_removed", "must be above 0")
	k.want(c.ScrubInterval.Duration > 0, "scrub_interval", "must be above 0")
	k.want(c.KeepDeleted.Duration >= 0, "keep_deleted", "can't be negative; 0 keeps no deleted mail")
	k.want(c.StandInFolderSize >= 0, "stand_in_folder_size", "can't be negative")
	k.want(c.DiskBudget >= 0, "disk_budget", "can't be negative")
	k.want(c.LogFormat == "text" || c.LogFormat == "json", "log_format", `must be "text" or "json"`)

	if len(c.IMAP.Listen)+len(c.IMAP.ListenTLS) == 0 {
		k.listens("imap.listen", c.IMAP.Listen)
	}
	k.readers("imap", c.IMAP, c.TLS)
	k.readers("pop3", IMAP(c.POP3), c.TLS)

	k.want(c.Login.DefaultDomain.Valid(), "login.default_domain", domainRule)
	k.want(c.Login.MaxAddressConnections > 0, "login.max_address_connections", "must be above 0")
	k.want(c.Login.MaxFailures > 0, "login.max_failures", "must be above 0")
	k.want(c.Login.MaxAddressFailures > 0, "login.max_address_failures", "must be above 0")
	k.want(c.Login.MaxAccountFailures > 0, "login.max_account_failures", "must be above 0")

	k.want(c.Fairness.Cores >= 0, "shares.cores", "can't be negative")
	k.want(c.Fairness.Memory > 0, "shares.account_memory", "must be above 0")
	k.want(c.Fairness.Upload >= 1<<20, "shares.account_upload", "must be 1MiB or more")
	k.want(c.Fairness.LoginRate > 0, "shares.account_login_rate", "must be above 0")
	k.want(c.Fairness.UploadRate > 0, "shares.account_upload_rate", "must be above 0")

	k.listens("lmtp.listen", c.LMTP.Listen)
	k.want(c.LMTP.MaxConnections > 0, "lmtp.max_connections", "must be above 0")
	k.want(c.LMTP.MaxRecipients > 0, "lmtp.max_recipients", "must be above 0")
	k.want(c.LMTP.IdleTimeout.Duration > 0, "lmtp.idle_timeout", "must be above 0")

	k.listens("peer.listen", c.Peer.Listen)
	k.host(c)
	k.required("peer.key_file", c.Peer.KeyFile)
	k.want(c.Peer.Lease.Duration >= 100*time.Millisecond && c.Peer.Lease.Duration <= time.Minute,
		"peer.lease", "must be between 100ms and 1m")
	k.want(c.Peer.Wait.Duration == 0 || c.Peer.Wait.Duration >= time.Millisecond && c.Peer.Wait.Duration <= time.Minute,
		"peer.wait", "must be between 1ms and 1m")

	k.admin(c.Admin)
	k.postfix(c)
	k.chores(c)
	k.oauth(c.OAuth)
	k.sieve(c.Sieve)
	k.tls(c.TLS)
}

// readers checks the table of a protocol that mail is read with.
func (k *checker) readers(table string, c IMAP, secure TLS) {
	k.mayListen(table+".listen", c.Listen)
	k.mayListen(table+".listen_tls", c.ListenTLS)
	k.want(len(c.ListenTLS) == 0 || secure.CertFile != "", table+".listen_tls", "needs a certificate: set cert_file and key_file under [tls]")
	k.want(c.MaxConnections > 0, table+".max_connections", "must be above 0")
	k.want(c.MaxAccountConnections > 0, table+".max_account_connections", "must be above 0")
	k.want(c.IdleTimeout.Duration > 0, table+".idle_timeout", "must be above 0")
}

func (k *checker) want(ok bool, key, problem string) bool {
	if !ok {
		k.problems = append(k.problems, atLine(k.path, k.lines[key], key+" "+problem))
	}
	return ok
}

func (k *checker) required(key, value string) bool { return k.want(value != "", key, "is missing") }

func (k *checker) address(key, value string) bool {
	return k.required(key, value) && k.want(isHostAndPort(value), key, `must be a host and a port, such as "127.0.0.1:1143"`)
}
