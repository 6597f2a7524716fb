package auth

import "testing"

// Bug I35.
func TestTheLimitsOnLoginsOfNewerDovecotsAreNotPassedOver(t *testing.T) {
	for _, field := range []string{"nologin:default=y", "allow_nets:default=192.0.2.0/24", "check_client_fp=aa", "check_client_cert_fp=aa", "check_client_pubkey_fp=aa"} {
		r, _, _ := ParseLine("ann:{PLAIN}secret::::::" + field)
		if !r.Disabled && r.Nets == nil {
			t.Errorf("%s lets anybody in", field)
		}
	}
}
