# KL6: a sender fails the operator's script through an address

**Open.** Rank 2. No fix has been tried.

- **You see:** A message skips the operator's script, and reaches INBOX.
- **When:** The script redirects to an address that is made from the sender's text.
- **What to do:** Redirect only to fixed addresses.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** a comment in From spoils `redirect :copy "archive+${2}@..."`, which fails the whole script. It is what DC5 left.
- **A lead:** leave out only that action, or have `config check` name such a script.
- **Test:** its script in test/known, which is expected to fail.
