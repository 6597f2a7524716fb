package imapimport

import "testing"

func TestUIDLFormats(t *testing.T) {
	for format, want := range map[UIDLFormat]string{
		"%08Xu%08Xv": "0000001a000003e8", "%v.%u": "1000.26", "UID%u-%v": "UID26-1000",
		"%f": "", "%Mf%u": "", "%v": "", "%u %v": "", "%099u": "", "": "",
	} {
		if err := format.Check(); (err != nil) != (want == "") || err == nil && format.expand(26, 1000) != want {
			t.Errorf("%s: got %s and %v", format, format.expand(26, 1000), err)
		}
	}
}
