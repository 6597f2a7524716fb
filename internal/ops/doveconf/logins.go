package doveconf

import "twinbox.dev/twinbox/internal/config"

// loginRules carries who may log in, and under which name.
func (c *conversion) loginRules() {
	const realm = "auth_default_realm"
	domain := config.Domain(c.peek(realm))
	if domain != "" && domain.Valid() && !c.varies(realm) {
		c.set("login", "default_domain", c.take(realm))
		c.todo("In a fleet, also give `twinbox route` --default-domain %s.", domain)
	}
	passdbs := 0
	for _, db := range c.all("passdb") {
		switch {
		case db.peek("master") == "yes":
		case db.peek("deny") == "yes":
			c.todo("A passdb denies some users. Run `twinbox account lock` for each or, if that is for one service, `twinbox account set --deny`: see docs/logins.md.")
		default:
			passdbs++
		}
	}
	if passdbs > 1 {
		c.todo("If one of the passdbs has app passwords, give them as app_passwords. Those in a slow scheme, such as bcrypt, must be made anew: see docs/logins.md.")
	}
	if c.keys["database"] != nil {
		c.todo("If a query or a filter has %%s or %%Ls, put enable_imap, enable_pop3, enable_sieve and enable_smtp in database.toml, or every service is open to all: see docs/logins.md.")
	}
	if c.mentions("last_login") {
		c.todo("Carry the times in last_login_dict with `twinbox account last-login --import`: see docs/logins.md.")
	}
}
