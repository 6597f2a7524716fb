package judge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Followed notes changes of flags that were made in another account, and have followed their message here.
// Each may win against any change here that didn't know of it, and is itself sure to replace none.
func (j *Account) Followed(id mailbox.ID, flags []mailbox.Flag, v Visit) {
	m := j.message(id)
	if m == nil || len(flags) == 0 {
		return
	}
	c := j.Change(v)
	c.Forwarded = true
	for _, f := range flags {
		m.flag(f.Name).set(f.On, c)
	}
}
