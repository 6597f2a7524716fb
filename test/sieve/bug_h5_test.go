package sieve

import "testing"

// A script that discards or rejects all but what it knows must know it in untidy mail too.
func TestBugH5UntidyMailIsTestedAsInPigeonhole(t *testing.T) {
	t.Parallel()
	p := newPigeonhole(t)
	compare := func(before, after string, values []string, tests ...string) {
		for _, value := range values {
			t.Run(value, func(t *testing.T) {
				pigeonhole{t, p.dir}.compareTests("", []byte(before+value+after), append(tests, "true"))
			})
		}
	}
	const rest = "\r\n\r\ntext\r\n"
	compare("To: ", rest, []string{"a@x.test, bare", "Doe, John <a@x.test>", "b@y.test,,a@x.test", ",a@x.test", "bare, none", `"a b"@x.test`},
		`address :is "to" "a@x.test"`, `address :domain :is "to" "x.test"`, `address :is "to" "\"a b\"@x.test"`, `address :contains "to" "bare"`,
		`address :count "eq" :comparator "i;ascii-numeric" "to" "1"`)
	compare("Subject: ", rest, []string{"a\r\n\tb", "a\r\n\t\tb", "a\tb", "=?utf-8?q?a_b_?="}, `header :is "subject" "a b"`, "header :contains \"subject\" \"\t\"")
	compare("Subject: ", rest, []string{"pay now", "repay now", "<pay>"}, `header :regex "subject" "\\<pay\\>"`, `header :regex "subject" "[\\<]pay"`)
	compare("Subject: ", rest, []string{"<>", "a b", "--a", "a--", "a/b"}, `header :regex "subject" "\\<\\>"`, `header :regex "subject" "\\< *\\>"`,
		`header :regex "subject" "--\\>"`, `header :regex "subject" "\\</b\\>"`, `header :regex "subject" "(\\<|x)A\\>.*$"`)
	compare("Content-Type: ", "", []string{"multipart/mixed; boundary=b\r\n\r\n--b\r\none\r\n--b--\r\n", "multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\n--b--\r\n",
		"message/rfc822\r\n\r\nSubject: one\r\n"}, `body :is ""`)
	compare("Date: ", rest, []string{"Mon, 7 Feb 1994\r\n\t10:00:00 +0100", "Mon,7 Feb 1994 10:00:00 +0100", "(x) Mon, (y) 7 Feb 1994 09:00:00 Z", "7 February 1994 09:00:00"},
		`date :zone "+0000" :is "date" "iso8601" "1994-02-07T09:00:00Z"`, `date :originalzone :is "date" "zone" "+0100"`)
	compare("Subject: s\r\n", "", []string{"", "Content-Type: multipart/mixed; boundary=b\r\n\r\none\r\n", "Content-Type: application/xhtml+xml\r\n\r\n<p>one</p>"},
		`body :is ""`, `body :raw :is ""`, `body :contains "one"`, `body :contains "<p>"`)
}
