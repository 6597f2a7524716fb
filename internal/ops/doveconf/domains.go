package doveconf

import (
	"regexp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/support/domain"
)

// namedCertificates carries the local_name blocks. One with no key of its own has the main one.
func (c *conversion) namedCertificates(mainKey string) {
	unfit := func(name string) bool {
		_, err := domain.Parse(strings.TrimPrefix(name, "*."))
		return err != nil
	}
	named := map[string]config.Certificate{}
	for _, block := range c.all("local_name") {
		names := words(strings.ToLower(block.name))
		cert, isFile := strings.CutPrefix(block.peek("ssl_cert"), "<")
		if !isFile || len(names) == 0 || slices.ContainsFunc(names, unfit) {
			continue
		}
		block.take("ssl_cert")
		key, keyIsFile := strings.CutPrefix(block.take("ssl_key"), "<")
		if key == "" {
			key = mainKey
		} else if !keyIsFile {
			key = strings.TrimPrefix(names[0], "*.") + ".key"
			c.todo("Put the file of each local_name's ssl_key in its key_file under [tls.names]: doveconf doesn't show it.")
		}
		for _, name := range names {
			named[name] = config.Certificate{CertFile: cert, KeyFile: key}
		}
	}
	if len(named) > 0 {
		c.set("tls", "names", named)
	}
}

// perDomain matches a quota root whose count is kept under the user's domain.
var perDomain = regexp.MustCompile(`^dict:[^:]*:%L?(d|\{domain\}):`)

// domainQuota carries the usual second root.
func (c *conversion) domainQuota() {
	plugin := c.plugin()
	root := plugin.peek("quota2")
	if !perDomain.MatchString(root) || slices.ContainsFunc(strings.Split(root, ":"), leavesMailOut) {
		return
	}
	plugin.take("quota2")
	c.todo("If the userdb gives quota2_rule, list each domain's size under [quota.domains]: the import names those that differ.")
	var all auth.Account
	rule := plugin.peek("quota2_rule")
	plain := plainRule.MatchString(rule) && plugin.peek("quota2_rule2") == "" && !strings.Contains(rule, "messages")
	if plain && all.SetQuotaRule(rule) == nil {
		plugin.take("quota2_rule")
		c.set("quota", "domains", map[string]string{"*": config.Size(auth.OwnLimit(all.Quota)).String()})
	}
}

func leavesMailOut(option string) bool {
	return option == "noenforcing" || strings.HasPrefix(option, "ns=")
}
