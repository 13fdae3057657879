# A cancel request was lost, or stopped the next statement

- **Showed as.** Just after a start, a request that reached another worker had no effect. And one that came while a pipeline rested stopped that pipeline's next statement.
- **Found by.** The release's own tests, and a tester of 0.33.0, a model.
- **Cause.** A worker passed requests on to the peers that the leader had named, which are none at first. And one token served until the next `Sync`.
- **Fix.** A worker that knows no peers goes by the latest commit's members. A token that was cancelled while the connection waited for its client is replaced.
- **Still open,** with a test that is expected to fail. A worker that restarts while there is no leader still can't pass a request on: until a coordinator has admitted it, it may dial no peer at all.
- **Cost.** A read of the commit log for such a request.
- **Tests.** Two in `tests/clients/test_sessions.py`. The first has its hard assertion back, for all nine pairs of workers.
