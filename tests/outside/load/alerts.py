"""The documented alert, as a monitoring system would evaluate it."""

import base64
import contextlib
import http.client
import time
import urllib.request

from ..nodes import PASSWORD


def scraper(client, _):
    login = {"Authorization": "Basic " + base64.b64encode(f"seamline:{PASSWORD}".encode()).decode()}
    request = urllib.request.Request(
        f"http://127.0.0.1:{client.random.choice(client.run.ports) + 2}/metrics", None, login
    )
    with contextlib.suppress(OSError, http.client.HTTPException), urllib.request.urlopen(request, timeout=10) as answer:
        metrics = dict(line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line)
        is_stale = float(metrics.get("seamline_staleness_seconds", 0)) > 5
        client.recorder.note("scrape", fires=is_stale or float(metrics["seamline_leader_reachable"]) == 0)
    time.sleep(0.3)
