package config

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Settings are what a fleet of hosts keeps in its directory: keys of a server's configuration, and these for the agents.
type Settings struct {
	// Grace is how long a host or a side may be silent before it is replaced.
	Grace Duration `toml:"grace"`
	// StandInQuota is what each pair may keep on its third host.
	StandInQuota Size `toml:"stand_in_quota"`
	// Services names those of OptionalServices that each side gets a port for.
	Services []string `toml:"services"`

	keys table
}

type table = map[string]any

// OptionalServices are the tables whose `listen` is set only on request.
var OptionalServices = []string{"pop3", "sieve", "sasl"}

// hostsKeys are set by a side's host.
var hostsKeys = []string{"side", "pair", "data", "witness", "accounts", "host", "host_address", "stand_in", "last_stand_in", "volumes", "cold_volumes", "directory",
	"peer.address", "peer.advertise", "peer.key_file", "admin.peer", "admin.token_file", "imap.listen_tls", "pop3.listen_tls",
	"imap.listen", "lmtp.listen", "peer.listen", "admin.listen", "pop3.listen", "sieve.listen", "sasl.listen", "quota.listen"}

const leastGrace = 2 * time.Second

// ParseSettings reads the fleet's, and then any that override them.
func ParseSettings(texts ...string) (Settings, error) {
	s := Settings{Grace: Duration{15 * time.Minute}, StandInQuota: 20 << 30, keys: table{}}
	for _, text := range texts {
		var keys table
		if err := errors.Join(toml.Unmarshal([]byte(text), &keys), toml.Unmarshal([]byte(text), &s)); err != nil {
			return Settings{}, fmt.Errorf("the settings: %w", err)
		}
		overlay(s.keys, keys, false)
	}
	for _, own := range []string{"grace", "stand_in_quota", "services"} {
		delete(s.keys, own)
	}
	for _, key := range hostsKeys {
		if _, set := lookUp(s.keys, key); set {
			return Settings{}, fmt.Errorf("the settings have %s, which each side gets from its host", key)
		}
	}
	switch {
	case s.Grace.Duration < leastGrace:
		return Settings{}, fmt.Errorf("grace must be %v or more", leastGrace)
	case s.StandInQuota <= 0:
		return Settings{}, errors.New("stand_in_quota must be above 0")
	case slices.ContainsFunc(s.Services, func(name string) bool { return !slices.Contains(OptionalServices, name) }):
		return Settings{}, fmt.Errorf("services may have only %s", strings.Join(OptionalServices, ", "))
	}
	return s, nil
}

// CheckOwnSettings refuses the keys that count only for a whole fleet.
func CheckOwnSettings(text string) error {
	var keys table
	err := toml.Unmarshal([]byte(text), &keys)
	for name := range keys {
		if name = strings.ToLower(name); name == "grace" || name == "stand_in_quota" {
			return fmt.Errorf("%s is the same for every pair: set it without --pair", name)
		}
	}
	return err
}

// SettingsID tells some settings from others.
func SettingsID(fleet, own string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q%q", fleet, own))
	return hex.EncodeToString(sum[:8])
}

// overlay copies keys, and the tables that they are in. The decoder ignores the case of all but names such as a folder's, so this must too.
func overlay(onto, keys table, hasNames bool) {
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		value := keys[name]
		if !hasNames {
			name = strings.ToLower(name)
		}
		inner, isTable := value.(table)
		if !isTable {
			onto[name] = value
			continue
		}
		if _, has := onto[name].(table); !has {
			onto[name] = table{}
		}
		overlay(onto[name].(table), inner, slices.Contains([]string{"autoexpunge", "operators", "monitors", "backups", "names", "domains", "extra"}, name))
	}
}

func lookUp(keys table, dotted string) (value any, set bool) {
	name, rest, inTable := strings.Cut(dotted, ".")
	if value, set = keys[name]; !inTable {
		return value, set
	}
	inner, _ := value.(table)
	return lookUp(inner, rest)
}

// SettingsThatDiffer is Changes, without the keys that a side's host sets, or adds to. A port that is lost counts.
func (c *Config) SettingsThatDiffer(other *Config) []string {
	keepsOperators := true
	for name, key := range c.Admin.Operators {
		keepsOperators = keepsOperators && other.Admin.Operators[name] == key
	}
	keys := slices.DeleteFunc(c.Changes(other), func(key string) bool {
		table, _, _ := strings.Cut(key, ".")
		isKept := key == "admin.hosts" || key == "admin.operators" && keepsOperators || strings.HasSuffix(key, ".listen") && slices.Contains(OptionalServices, table)
		return isKept || slices.Contains(hostsKeys, table) || slices.Contains(hostsKeys, key) && !strings.HasSuffix(key, "_tls") && key != "quota.listen"
	})
	if len(c.POP3.Listen) > 0 && len(other.POP3.Listen) == 0 || len(c.Sieve.Listen) > 0 && len(other.Sieve.Listen) == 0 || len(c.SASL.Listen) > 0 && len(other.SASL.Listen) == 0 {
		keys = append(keys, "services")
	}
	return keys
}

// placeInFile is of no use to an operator, who has not written that file.
var placeInFile = regexp.MustCompile(`(?m)^/(, line \d+)?: `)

// Render returns a side's configuration, if that is valid. Its own keys are dotted. A list of them is added to any that the settings have.
func (s Settings) Render(own map[string]any) ([]byte, error) {
	keys := table{}
	overlay(keys, s.keys, false)
	for dotted, value := range own {
		if list, isList := value.([]string); isList {
			before, _ := lookUp(keys, dotted)
			longer, _ := before.([]any)
			for _, item := range list {
				longer = append(slices.Clip(longer), item)
			}
			value = longer
		}
		names := strings.Split(dotted, ".")
		for _, name := range slices.Backward(names) {
			value = table{name: value}
		}
		overlay(keys, value.(table), false)
	}
	return write(keys)
}

// WithStandIns returns a side's configuration with other stand-ins, and no other change.
func WithStandIns(text []byte, standIns []string, last string) ([]byte, error) {
	var keys table
	if err := toml.Unmarshal(text, &keys); err != nil {
		return nil, err
	}
	delete(keys, "stand_in")
	delete(keys, "last_stand_in")
	if len(standIns) > 0 {
		keys["stand_in"] = standIns
	}
	if last != "" && !slices.Contains(standIns, last) {
		keys["last_stand_in"] = last
	}
	return write(keys)
}

// Parse is Load, for the text that a file is to have.
func Parse(path string, text []byte) (*Config, error) { return parse(path, text) }

func write(keys table) ([]byte, error) {
	text, err := toml.Marshal(keys)
	if err != nil {
		return nil, err
	}
	text = append([]byte("# The host's agent writes this file. To change it, use `twinbox fleet settings`.\n"), text...)
	if _, err = parse("/", text); err != nil {
		return nil, errors.New(placeInFile.ReplaceAllString(err.Error(), ""))
	}
	return text, nil
}
