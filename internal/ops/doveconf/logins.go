package doveconf

import "twinbox.dev/twinbox/internal/config"

// loginRules carries who may log in, and under which name.
func (c *conversion) loginRules() {
	const realm = "auth_default_realm"
	domain := config.Domain(c.peek(realm))
	if domain != "" && domain.Valid() && !c.varies(realm) {
		c.set("login", "default_domain", c.take(realm))
	}
}
