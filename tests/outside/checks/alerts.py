"""The alert fires while clients see old views."""

#: A change that has waited so long has left its views over 5 s stale for 10 s.
LONG_WAIT_S = 15


def check(history, verdict):
    sent = {call.offset: call.start for call in history.all("batch", producer="a")}
    last_seen = {call.reached.get("a", 0) + 1: call for call in history.ok("watch")}
    for missing, call in last_seen.items():
        if missing in sent and call.start > sent[missing] + LONG_WAIT_S:
            scrapes = [it.fires for it in history.all("scrape") if sent[missing] + 5 < it.start < call.start]
            if scrapes:
                verdict.check(86, any(scrapes), call, f"batch {missing} was unseen, and nothing fired")
