# A string sent to `/api/sql` was never run again

- **Showed as.** Two clients got `40001` for 15 of 30 requests, and none over the SQL port.
- **Found by.** A tester of the clients, a model.
- **Cause.** The rules for a restart, and the correction of bulk counts, were the SQL port's alone.
- **Fix.** The session has the rules, and each door takes back its own answers.
- **Cost.** A request may take as long as a string does over the SQL port.
- **Test.** `test_http_strings.py`.
