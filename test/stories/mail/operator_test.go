package mail_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/manage"
)

// operate runs one of the operator's commands on mail, and returns the messages and the problems that it lists.
func operate(r *rig.Rig, side int, request manage.Request) (listed []*manage.Message, problems []string) {
	answer := httptest.NewRecorder()
	body := bytes.NewReader(must.Get(json.Marshal(request))(r.T))
	server := manage.Server{Node: r.Sides[side].Node, Accounts: auth.New(rig.Anybody{})}
	server.ServeHTTP(answer, httptest.NewRequestWithContext(r.T.Context(), http.MethodPost, manage.Path, body))
	for lines := json.NewDecoder(answer.Body); lines.More(); {
		var line manage.Line
		r.Must(lines.Decode(&line))
		if line.Message != nil {
			listed = append(listed, line.Message)
		} else if line.Problem != "" {
			problems = append(problems, line.Problem)
		}
	}
	return listed, problems
}

// Bug OP3. The command is slow, as it reads the bodies from its peer over a narrow link.
func TestACommandTakesOnlyWhatMeetsItsConditionsAtThatMoment(t *testing.T) {
	t.Parallel()
	for _, request := range []manage.Request{{Verb: manage.Expunge}, {Verb: manage.Expunge, Purge: true}, {Verb: manage.Move, Into: "Junk"}} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.Part()
			for i := range 4 {
				r.Must(r.Send(b, "u0", fmt.Sprint("letter ", i), 500<<10))
			}
			r.Wire.Limit(100 << 10)
			r.Rejoin()
			user := rig.RunCommands(r, a, "u0")
			go func() {
				time.Sleep(2 * time.Second)
				r.Must(user.Do(`STORE 1 +FLAGS (\Flagged)`))
				r.Must(user.Do("MOVE 2 Drafts"))
			}()
			request.Account, request.Query = "u0", manage.Query{Folders: []string{"*"}, NoFlags: []string{`\Flagged`}}
			listed, problems := operate(r, a, request)
			var left []int
			for _, folder := range []string{"INBOX", "Drafts"} {
				_, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[b].Node, "u0", folder)
				r.Must(err)
				left = append(left, len(messages))
			}
			if len(listed) != 3 || len(problems) != 0 || !slices.Equal(left, []int{1, 0}) {
				t.Errorf("%+v lists %d messages and %q, and leaves %v", request, len(listed), problems, left)
			}
		})
	}
}

// Bug KL9. While the command reads INBOX, the user files mail in folders that it has passed, or has never listed.
func TestACommandFindsMailThatIsMovedBehindIt(t *testing.T) {
	t.Parallel()
	for _, request := range []manage.Request{{Verb: manage.Search}, {Verb: manage.Expunge, Purge: true}, {Verb: manage.Move, Into: "Junk"}} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			for i := range 2 {
				r.Must(r.Send(a, "u0", fmt.Sprint("payroll ", i), 100))
			}
			user := rig.RunCommands(r, a, "u0", "CREATE Archive", "CREATE Work", "MOVE 1:2 Work", "SELECT Work")
			r.Part()
			for i := range 4 {
				r.Must(r.Send(b, "u0", fmt.Sprint("letter ", i), 500<<10))
			}
			r.Wire.Limit(100 << 10)
			r.Rejoin()
			go func() {
				time.Sleep(2 * time.Second)
				for _, command := range []string{"UID MOVE * Archive", "CREATE New", "UID MOVE * New"} {
					r.Must(user.Do(command))
				}
			}()
			request.Account, request.Query = "u0", manage.Query{Folders: []string{"*"}, Texts: []string{"payroll"}}
			listed, problems := operate(r, a, request)
			if len(listed) != 2 || len(problems) != 0 || listed[0].Folder != "Archive" || listed[1].Folder != "New" {
				t.Errorf("%+v lists %d messages and %q", request, len(listed), problems)
			}
		})
	}
}

// undelete returns the folders that the mail has returned to.
func undelete(r *rig.Rig, side int, request manage.Request) (folders []string) {
	request.Verb, request.Account = manage.Undelete, cmp.Or(request.Account, "u0")
	listed, problems := operate(r, side, request)
	if len(problems) > 0 {
		r.T.Error(problems)
	}
	for _, m := range listed {
		folders = append(folders, m.Folder)
	}
	return folders
}

const markAll = `STORE 1:* +FLAGS (\Deleted)`

// Bug BH5.
func TestALoneSideUndeletesToNoFolderThatItsPeerMayHaveShared(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "salaries", 100))
		rig.RunCommands(r, a, "u0", "CREATE Staff", "MOVE 1 Staff", "DELETE Staff", "CREATE Staff")
		r.Part()
		if to := undelete(r, a, manage.Request{Apart: true}); !slices.Equal(to, []string{"Staff (recovered)"}) {
			t.Errorf("it returns to %q", to)
		}
	})
}

// Bug OP4.
func TestMailThatWasCopiedToTrashReturnsOnceWhicheverRecordIsTakenFirst(t *testing.T) {
	t.Parallel()
	for _, trashing := range [][]string{{"COPY 1 Trash", markAll}, {markAll, "COPY 1 Trash"}} {
		for first, then := range map[string][]string{"Trash": nil, "INBOX": {"MOVE 1 Trash"}} {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Must(r.Send(a, "u0", "one", 100))
				rig.RunCommands(r, a, "u0", slices.Concat(trashing, []string{"EXPUNGE", "SELECT Trash", markAll, "EXPUNGE"})...)
				r.Settle()
				to := undelete(r, a, manage.Request{Query: manage.Query{Folders: []string{first}}})
				rig.RunCommands(r, a, "u0", then...)
				if to = append(to, undelete(r, b, manage.Request{})...); !slices.Equal(to, []string{first}) {
					t.Errorf("after %q it returns to %q", trashing, to)
				}
			})
		}
	}
}
