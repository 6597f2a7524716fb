package config

import "net/url"

// OAuth is the [oauth] table: the OpenID Connect provider whose tokens let users in.
// With it they need no mail password. The gain was not measured. It is off because whoever controls the provider can open any
// account. Set it if the site has single sign-on. See journal/databases.md.
type OAuth struct {
	Issuer    string   `toml:"issuer"`
	Audiences []string `toml:"audiences"`
	Claim     string   `toml:"claim"` // "" is "email"
	Scope     string   `toml:"scope"`
}

func (k *checker) oauth(o OAuth) {
	if o.Issuer+o.Claim+o.Scope == "" && o.Audiences == nil {
		return
	}
	u, err := url.Parse(o.Issuer)
	k.want(err == nil && u.Host != "" && (u.Scheme == "https" || u.Scheme == "http" && IsLoopback(u.Hostname())), "oauth.issuer",
		`must be like "https://login.example.org/realms/mail"; "http://" will do only on loopback`)
	k.want(len(o.Audiences) > 0, "oauth.audiences", "is missing: without it, a token for any other service would open the mail")
}
