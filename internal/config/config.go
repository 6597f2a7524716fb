// Package config reads a server's configuration file. docs/configuration.md describes the keys.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/memory"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

// Config is a configuration file, with its defaults filled in and its paths made absolute.
type Config struct {
	SideName string `toml:"side"`
	Pair     string `toml:"pair"`
	Data     string `toml:"data"`
	Witness  string `toml:"witness"`
	Accounts string `toml:"accounts"`
	// Host has a server of a fleet register its addresses under this name, so that routers and its peer follow a replacement with no command.
	// It is off because a machine can't know the name by which others reach it. Set it unless ports are forwarded. See journal/pair-record.md.
	Host string `toml:"host"`
	// HostAddress is the name or address at which others reach it, if that is not Host.
	HostAddress string `toml:"host_address"`
	// StandIn names third machines, with which the loss of a whole machine during its peer's outage loses nothing. It is off because a
	// pair needs no other machine. Set it if you have one. See journal/stand-in-service.md.
	StandIn Addresses `toml:"stand_in"`
	// LastStandIn is only read, while the peer may still use it. A host's agent sets it. See journal/checks/hosts-and-healing.md.
	LastStandIn string `toml:"last_stand_in"`
	// Volumes puts the bodies on disks of their own, whose space and bandwidth add up. It is off because one folder is simpler to run.
	// Set it if the mail outgrows a disk, or only the metadata is to have a fast one. See journal/volumes.md.
	Volumes []string `toml:"volumes"`
	// ColdVolumes take the mail that is older than ColdAfter, so that nine tenths of it can lie on spinning disks, at half the price of a
	// pair. It is off because that takes two kinds of disk. Set it if you have both. See journal/hot-and-cold.md.
	ColdVolumes []string `toml:"cold_volumes"`
	ColdAfter   Duration `toml:"cold_after"`
	VolumeGrace Duration `toml:"volume_grace"` // how long one may be missing before it is given up
	CacheSize   Size     `toml:"cache_size"`   // of metadata; 0 follows the machine
	// Database keeps the accounts in step with SQL or LDAP. The gain was not measured. With 5,000 accounts a side used 1.6 s of CPU in
	// 30 s, and with 400,000, 7.0 s. It is off because a pair needs no other machine. Set it if the users are already kept in one. See
	// journal/databases.md.
	Database           string   `toml:"database"` // a file for LoadDatabase
	MaxMessageSize     Size     `toml:"max_message_size"`
	MaxAccountMessages int64    `toml:"max_account_messages"`
	RetryWindow        Duration `toml:"retry_window"`
	KeepTombstones     Duration `toml:"keep_tombstones"` // a shorter time than RetryWindow counts as that
	KeepDeleted        Duration `toml:"keep_deleted"`
	MaxHeldSize        Size     `toml:"max_held_size"` // of one account's deleted mail, under a legal hold
	KeepRemoved        Duration `toml:"keep_removed"`
	ScrubInterval      Duration `toml:"scrub_interval"`
	SearchIndex        bool     `toml:"search_index"`
	// DiskBudget defers new mail before the bodies take more than this. The gain was not measured. It is off because mail is deferred
	// anyway when the disk is nearly full. Set it if other programs or servers share the disk. journal/full-disk.md has that reserve; no
	// entry weighs this key.
	DiskBudget Size `toml:"disk_budget"`
	// StandInFolderSize is the most that the stand-in beside the witness may take. With 0 there is none.
	StandInFolderSize Size   `toml:"stand_in_folder_size"`
	LogLevel          Level  `toml:"log_level"`
	MailLog           bool   `toml:"mail_log"`
	LogFormat         string `toml:"log_format"`

	IMAP     IMAP     `toml:"imap"`
	OAuth    OAuth    `toml:"oauth"`
	POP3     POP3     `toml:"pop3"`
	Login    Login    `toml:"login"`
	Fairness Fairness `toml:"shares"`
	LMTP     LMTP     `toml:"lmtp"`
	SASL     SASL     `toml:"sasl"`
	Quota    Quota    `toml:"quota"`
	Sieve    Sieve    `toml:"sieve"`
	Peer     Peer     `toml:"peer"`
	Admin    Admin    `toml:"admin"`
	TLS      TLS      `toml:"tls"`
	UIDs     UIDs     `toml:"uids"`

	Sharing   Sharing   `toml:"sharing"`
	Directory Directory `toml:"directory"`

	// Autoexpunge frees the space of old mail, as in Trash. The gain was not measured. It is off because it deletes mail that nobody
	// asked to delete. Set it for the folders that users expect to empty themselves. See journal/daily-work.md.
	Autoexpunge map[string]Duration `toml:"autoexpunge"` // by folder
	Junk        Junk                `toml:"junk"`
}

// IMAP is the [imap] table.
type IMAP struct {
	Listener
	// PlainFrom lets a proxy that ends TLS pass passwords on. The gain was not measured. It is off because they then cross the network
	// in clear text. Set it to such proxies, on a network that you trust. No entry weighs this key; see SECURITY.md.
	PlainFrom Networks `toml:"plain_from"`
	// ListenTLS serves clients that begin with TLS. The gain was not measured. It is off because it needs a certificate. Set it, to port
	// 993 or 995, if clients connect directly. No entry weighs this key.
	ListenTLS             Addresses `toml:"listen_tls"`
	MaxConnections        int       `toml:"max_connections"`
	MaxAccountConnections int       `toml:"max_account_connections"`
	IdleTimeout           Duration  `toml:"idle_timeout"`
}

// POP3 is the [pop3] table, which has the keys of [imap]. Without an address there is no POP3.
// With one, clients that speak nothing else can fetch mail. The gain was not measured. It is off because it is one more port that
// takes passwords. Turn it on if the old server had POP3 users. journal/summaries.md says how their UIDLs are kept.
type POP3 IMAP

// Login is the [login] table: the master users, and what those who have not logged in may cost.
type Login struct {
	// Masters lets staff open any account without its password. The gain was not measured. It is off because one such password then
	// opens all mail. Set it for a help desk, or a program that works for every user. No entry weighs this key; see
	// docs/configuration.md.
	Masters string `toml:"masters"` // a passwd-file

	DefaultDomain Domain `toml:"default_domain"`

	MaxAddressConnections int      `toml:"max_address_connections"`
	MaxFailures           int      `toml:"max_failures"`
	MaxAddressFailures    int      `toml:"max_address_failures"`
	MaxAccountFailures    int      `toml:"max_account_failures"`
	Remember              Duration `toml:"remember"`
}

// Fairness is the [shares] table: how much of the machine IMAP clients may take.
type Fairness struct {
	Cores      int  `toml:"cores"` // 0 follows the machine's
	Memory     Size `toml:"account_memory"`
	Upload     Size `toml:"account_upload"`
	UploadRate Size `toml:"account_upload_rate"`
	LoginRate  int  `toml:"account_login_rate"`
}

// LMTP is the [lmtp] table.
type LMTP struct {
	Listener
	MaxConnections int      `toml:"max_connections"`
	MaxRecipients  int      `toml:"max_recipients"`
	FileByDetail   bool     `toml:"file_by_detail"`
	IdleTimeout    Duration `toml:"idle_timeout"`
}

// Peer is the [peer] table.
type Peer struct {
	Listen    Addresses `toml:"listen"`
	Address   string    `toml:"address"`
	Advertise string    `toml:"advertise"` // what Host registers for the link, if not its own name with Listen's port
	KeyFile   string    `toml:"key_file"`
	Lease     Duration  `toml:"lease"`
	Wait      Duration  `toml:"wait"` // 0 is an eighth of the lease
}

const day = 24 * time.Hour

func defaults() Config {
	return Config{
		MaxMessageSize:     256 << 20,
		MaxAccountMessages: 5_000_000,
		RetryWindow:        Duration{7 * day},
		KeepTombstones:     Duration{30 * day},
		KeepDeleted:        Duration{14 * day},
		StandInFolderSize:  4 << 30,
		MaxHeldSize:        50 << 30,
		KeepRemoved:        Duration{30 * day},
		ColdAfter:          Duration{30 * day},
		VolumeGrace:        Duration{15 * time.Minute},
		ScrubInterval:      Duration{7 * day},
		SearchIndex:        true,
		MailLog:            true,
		LogFormat:          "text",
		IMAP: IMAP{
			Listener:              Listener{Allow: Everyone()},
			MaxConnections:        min(openfiles.Process.Clients(), memory.Sessions()),
			MaxAccountConnections: 1000,
			IdleTimeout:           Duration{31 * time.Minute},
		},
		POP3: POP3{
			Listener:              Listener{Allow: Everyone()},
			MaxConnections:        5000,
			MaxAccountConnections: 10,
			IdleTimeout:           Duration{10 * time.Minute},
		},
		Fairness: Fairness{Memory: 64 << 20, Upload: 512 << 20, UploadRate: 64 << 20, LoginRate: 1000},
		Login:    Login{MaxAddressConnections: 10_000, MaxFailures: 5, MaxAddressFailures: 100, MaxAccountFailures: 20, Remember: Duration{time.Hour}},
		LMTP:     LMTP{MaxConnections: 4000, MaxRecipients: 1000, FileByDetail: true, IdleTimeout: Duration{5 * time.Minute}},
		Quota:    Quota{Reply: DeferFull},
		Sieve:    Sieve{Listener: Listener{Allow: Everyone()}, MaxRedirects: 4, SpamMax: 10, DuplicatePeriod: Duration{7 * day}, DuplicateMaxPeriod: Duration{30 * day}},
		Peer:     Peer{Lease: Duration{2 * time.Second}},
	}
}

// Load reads and checks a file. Its error lists what is wrong, each with its line.
func Load(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the configuration: %w", err)
	}
	return parse(path, text)
}

func parse(path string, text []byte) (*Config, error) {
	c, err := decode(text)
	if err != nil {
		return nil, explain(path, text, err, decode)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	locate(dir, &c.Data, &c.Witness, &c.Accounts, &c.Peer.KeyFile, &c.Admin.TokenFile, &c.TLS.CertFile, &c.TLS.KeyFile,
		&c.Database, &c.Login.Masters, &c.Directory.CAFile, &c.Directory.CertFile, &c.Directory.KeyFile)
	c.TLS.locate(dir)
	c.Sieve.locate(dir)
	c.locateVolumes(dir)
	check := checker{path: path, lines: keyLines(text)}
	check.all(&c)
	check.standIns(&c)
	if err := errors.Join(check.problems...); err != nil {
		return nil, err
	}
	return &c, nil
}

// locate makes relative paths start at a folder.
func locate(dir string, paths ...*string) {
	for _, p := range paths {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
}

// Side returns which side of its pair the server is.
func (c *Config) Side() mailbox.Side {
	if c.SideName == mailbox.A.String() {
		return mailbox.A
	}
	return mailbox.B
}

func decode(text []byte) (Config, error) {
	c := defaults()
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&c)
	return c, err
}

func atLine(path string, line int, problem string) error {
	if line == 0 {
		return fmt.Errorf("%s: %s", path, problem)
	}
	return fmt.Errorf("%s, line %d: %s", path, line, problem)
}

// keyLines maps each dotted key of a valid document to its line.
func keyLines(text []byte) map[string]int {
	lines := map[string]int{}
	var p unstable.Parser
	p.Reset(text)
	for table := ""; p.NextExpression(); {
		var parts []string
		var line int
		for key := p.Expression().Key(); key.Next(); {
			parts = append(parts, string(key.Node().Data))
			line = p.Shape(key.Node().Raw).Start.Line
		}
		if name := strings.Join(parts, "."); p.Expression().Kind == unstable.KeyValue {
			lines[table+name] = line
		} else {
			table = name + "."
		}
	}
	return lines
}
