package doveconf

import (
	"cmp"
	"regexp"
	"strconv"

	"twinbox.dev/twinbox/internal/config"
)

var (
	folderRuleKey = regexp.MustCompile(`^quota_rule\d*$`)
	// folderRule takes no name with a wildcard or a separator, as that may not mean the same here.
	folderRule  = regexp.MustCompile(`^([^*?./:]+):(storage|bytes)=\+(\d+)(%+|[a-zA-Z]*)$`)
	warningKey  = regexp.MustCompile(`^quota_warning\d*$`)
	warningRule = regexp.MustCompile(`^(?:storage|bytes)=([1-9]\d?|100)%+ `)
	percentSign = regexp.MustCompile(`%+`) // Dovecot doubles it
)

// margin returns a size or a percentage as we spell it, if it is one.
func margin(text string) (string, bool) {
	text = percentSign.ReplaceAllString(text, "%")
	return text, new(config.Margin).UnmarshalText([]byte(text)) == nil
}

// leeway carries the grace, which Dovecot has unless it is told otherwise, and the folders' extra room.
func (c *conversion) leeway() {
	plugin := c.plugin()
	if grace, ok := margin(cmp.Or(plugin.peek("quota_grace"), "10%")); ok {
		plugin.take("quota_grace")
		c.set("quota", "grace", grace)
	}
	extra := map[string]string{}
	for _, set := range plugin.settings {
		rule := folderRule.FindStringSubmatch(set.value)
		if rule == nil || !folderRuleKey.MatchString(set.key) {
			continue
		}
		folder, kind, number, unit := rule[1], rule[2], rule[3], rule[4]
		if kind == "storage" {
			unit = cmp.Or(unit, "K")
		}
		if room, ok := margin(number + unit); ok {
			extra[folder], set.taken = room, true
			c.set("quota", "extra", extra)
		}
	}
}

func (c *conversion) quotaWarnings() {
	var levels []int
	for _, set := range c.plugin().settings {
		rule := warningRule.FindStringSubmatch(set.value)
		if rule == nil || !warningKey.MatchString(set.key) {
			continue
		}
		level, _ := strconv.Atoi(rule[1])
		levels, set.taken = append(levels, level), true
		c.set("quota", "warn", levels)
		c.todo("Twinbox writes its own quota warnings, in English, and runs no script. Name their sender in quota.warn_from.")
	}
}
