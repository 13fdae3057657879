"""The Helm chart: its objects are valid, its commands make a cluster, and its alerts and dashboard fit the metrics."""

import base64
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path

import kubernetes_validate
import psycopg
import pytest
import yaml

from harness import until
from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.processes import spawn

ROOT = Path(__file__).parents[2]
CHART = ROOT / "deploy/helm/seamline"
GUIDE = yaml.safe_load(re.search(r"```yaml\n(.*?)```", (ROOT / "docs/manual/deploying.md").read_text(), re.DOTALL)[1])
EVERYTHING = {"newCluster": True, "builders": {"replicas": 1}, "monitoring": {"secret": "scraper"}}

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="install Helm")


def helm_template(values, release="seamline"):
    argv = ["helm", "template", release, CHART, "--namespace=data", "--kube-version=1.32.0", "--values=-"]
    return subprocess.run(argv, input=json.dumps(values), capture_output=True, text=True, check=False)


def render(values, release="seamline"):
    rendered = helm_template(GUIDE | values, release)
    assert rendered.returncode == 0, rendered.stderr
    return {(it["kind"], it["metadata"]["name"]): it for it in yaml.safe_load_all(rendered.stdout) if it}


def promtool(*words, folder):
    checked = subprocess.run(["promtool", *words], cwd=folder, capture_output=True, text=True, check=False)
    assert checked.returncode == 0, checked.stdout + checked.stderr


def dashboard_queries():
    panels = json.loads((CHART / "files/dashboard.json").read_text())["panels"]
    return [target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]]


class Pods:
    """Stands in for the kubelet. Each pod gets a loopback address in place of its name, and folders for its volumes."""

    def __init__(self, folder, objects):
        self.folder, self.processes, self.specs = folder, {}, {}
        for (kind, name), it in objects.items():
            if kind in ("StatefulSet", "Job"):
                count = it["spec"].get("replicas", 1)
                self.specs |= {f"{name}-{number}": it["spec"]["template"]["spec"] for number in range(count)}
        network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.addresses = {pod: f"{network}.{number}" for number, pod in enumerate(self.specs, 1)}
        subprocess.run([ROOT / "deploy/make-keys", folder, ",".join(self.addresses.values())], check=True)
        keys = folder / f"{network}.1"
        for name, key in {"cert.pem": "tls.crt", "key.pem": "tls.key", "ca.pem": "ca.crt"}.items():
            (keys / name).rename(keys / key)
        self.keys, self.password = keys, (keys / "admin-password").read_text().strip()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def start(self, pod):
        [container], address = self.specs[pod]["containers"], self.addresses[pod]
        changes = {"$(POD_NAME).seamline-nodes.data.svc": address, "0.0.0.0": address, "$(POD_NAME)": pod}
        for mount in container.get("volumeMounts", []):
            changes[mount["mountPath"]] = str(self.keys if mount.get("readOnly") else self.folder / pod)
        pattern = "|".join(map(re.escape, changes))
        args = [re.sub(pattern, lambda found: changes[found[0]], arg) for arg in container["args"]]
        environment = os.environ | {it["name"]: it["value"] for it in container["env"] if "value" in it}
        self.processes[pod] = spawn([BINARY, *args], self.folder / f"{pod}.log", signal.SIGKILL, env=environment)
        return self.processes[pod]

    def get(self, pod, port, path, **headers):
        [container] = self.specs[pod]["containers"]
        [number] = [it["containerPort"] for it in container["ports"] if it["name"] == port]
        request = urllib.request.Request(f"https://{self.addresses[pod]}:{number}{path}", headers=headers)
        with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=self.keys / "ca.crt")) as reply:
            return reply.read().decode()

    def passes_probes(self, pod):
        [container] = self.specs[pod]["containers"]
        probes = [container[f"{kind}Probe"]["httpGet"] for kind in ("startup", "liveness", "readiness")]
        try:
            return all(self.get(pod, probe["port"], probe["path"]) for probe in probes)
        except OSError:
            return False

    def catches_sigterm(self, pod):
        status = Path(f"/proc/{self.processes[pod].pid}/status").read_text()
        return bool(int(re.search(r"SigCgt:\s(\w+)", status)[1], 16) >> (signal.SIGTERM - 1) & 1)

    def connect(self, pod):
        login = {"user": "seamline", "password": self.password, "dbname": "seamline"}
        tls = {"sslmode": "verify-full", "sslrootcert": str(self.keys / "ca.crt")}
        return psycopg.connect(host=self.addresses[pod], port=4567, autocommit=True, **login, **tls)


@pytest.mark.parametrize("values", [{}, EVERYTHING, {"stopped": True}])
def test_the_objects_are_valid(values):
    for it in render(values).values():
        if it["apiVersion"] != "monitoring.coreos.com/v1":
            kubernetes_validate.validate(it, "1.32", strict=True)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"image": ""}, "set image"),
        ({"store": ""}, "set store"),
        ({"store": "/a/folder"}, "store"),
        ({"meta": ""}, "set meta"),
        ({"secrets": {"cluster": "c"}}, "set secrets.tls"),
        ({"secrets": {"tls": "t"}}, "set secrets.cluster"),
        ({"workers": {"replica": 5}}, "replica"),
        ({"env": {"LIMIT": 10_000_000}}, "LIMIT"),
        ({"service": {"annotations": {"idle-timeout": 3600}}}, "idle-timeout"),
        ({"builders": {"nodeSelector": {"spot": True}}}, "spot"),
    ],
)
def test_a_missing_or_misspelt_value_is_named(values, message):
    rendered = helm_template(GUIDE | values)
    assert rendered.returncode != 0 and message in rendered.stderr


@pytest.mark.parametrize("release", ["a" * 41, "a.b", "1st"])
def test_a_release_name_that_pods_or_services_cannot_have_is_refused(release):
    assert "the release's name" in helm_template(GUIDE, release).stderr


@pytest.mark.parametrize("release", ["a" * 40, "on", "null"])
def test_objects_are_named_after_the_release(release):
    assert {name.split("-")[0] for _, name in render(EVERYTHING, release)} == {release}


def test_a_rollout_gives_each_coordinator_and_worker_time_to_join():
    objects = render({})
    for role in ("coordinator", "worker"):
        assert objects["StatefulSet", f"seamline-{role}"]["spec"].get("minReadySeconds", 0) >= 30


def test_a_stopped_release_has_no_pods():
    objects = render(EVERYTHING | {"stopped": True})
    assert [it["spec"]["replicas"] for (kind, _), it in objects.items() if kind == "StatefulSet"] == [0, 0, 0]


def test_the_rendered_commands_make_a_cluster_that_drains_and_has_the_metrics(stack, tmp_path):
    bucket = stack.enter_context(Bucket()).flags()
    small = {"cpus": 1, "memoryMiB": 512, "cacheGiB": 1}
    places = {"store": bucket["store"], "meta": bucket["meta"], "env": bucket["environment"]}
    pools = {"coordinators": {"flags": ["--partitions=48"]}, "workers": small, "builders": small | {"replicas": 1}}
    objects = render(EVERYTHING | places | pools)
    pods = stack.enter_context(Pods(tmp_path, objects))
    assert pods.start("seamline-init-0").wait() == 0
    nodes = sorted(set(pods.specs) - {"seamline-init-0"})
    for pod in nodes:
        pods.start(pod)
    until(lambda: all(map(pods.passes_probes, nodes)), "all pods are ready")
    # A container's first process ignores a signal that it doesn't catch, and so would sit out its grace period.
    for pod in nodes:
        assert pods.catches_sigterm(pod) or pods.specs[pod]["terminationGracePeriodSeconds"] == 1, pod

    session = stack.enter_context(pods.connect("seamline-worker-0"))

    def owners():
        return [name for (name,) in session.execute("SELECT name FROM seamline.nodes WHERE partitions > 0 ORDER BY 1")]

    session.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n")
    session.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t")
    assert sorted(name for (name,) in session.execute("SELECT name FROM seamline.nodes")) == nodes
    assert owners() == [f"seamline-worker-{number}" for number in range(3)]
    assert session.execute("SELECT sum(partitions) FROM seamline.nodes").fetchall() == [(48,)]

    pods.processes["seamline-worker-2"].terminate()
    assert (
        pods.processes["seamline-worker-2"].wait(pods.specs["seamline-worker-2"]["terminationGracePeriodSeconds"]) == 0
    )
    assert owners() == ["seamline-worker-0", "seamline-worker-1"]
    pods.start("seamline-worker-2")
    until(lambda: len(owners()) == 3, "the restarted worker has partitions again")
    assert session.execute("SELECT * FROM total").fetchall() == [(500500,)]

    login = base64.b64encode(f"seamline:{pods.password}".encode()).decode()
    metrics = pods.get("seamline-worker-0", "https", "/metrics", Authorization=f"Basic {login}")
    rules = objects["PrometheusRule", "seamline"]["spec"]["groups"][0]["rules"]
    used = set(re.findall(r"(\w+){", " ".join(dashboard_queries() + [rule["expr"] for rule in rules]))) - {"up"}
    # A metric without samples, such as the lag of sources, is in no scrape, but the guide to watching lists it.
    listed = (ROOT / "docs/reference/watching.md").read_text()
    assert [name for name in used if name not in metrics and f"`{name.removeprefix('seamline_')}" not in listed] == []
    assert 'seamline_phase_seconds{phase="period",statistic="max"}' in metrics


def test_alerts_fire_for_their_own_cluster_only(tmp_path):
    rules = render(EVERYTHING)["PrometheusRule", "seamline"]["spec"]
    (tmp_path / "rules.yaml").write_text(json.dumps(rules))
    healthy = {"up": 1, "leader_reachable": 1, "staleness_seconds": 2, "sources_down": 0, "sinks_down": 0}
    faults = {
        None: {},
        "SeamlineStale": {"staleness_seconds": 6},
        "SeamlineNoLeader": {"leader_reachable": 0},
        "SeamlineWorkerDown": {"up": 0},
        "SeamlineDown": {"leader_reachable": None},
        "SeamlineUnreadable": {"unreadable": 1},
        "SeamlineSourceDown": {"sources_down": 1},
        "SeamlineSinkDown": {"sinks_down": 1},
    }
    assert set(faults) - {None} == {rule["alert"] for rule in rules["groups"][0]["rules"]}

    def case(job, values, alert):
        named = {name if name == "up" else f"seamline_{name}": it for name, it in values.items() if it is not None}
        series = [{"series": f'{name}{{job="{job}"}}', "values": f"{it}+0x10"} for name, it in named.items()]
        firing = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "10m"}
        samples = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
        return {"interval": "1m", "input_series": series, "promql_expr_test": [firing | {"exp_samples": samples}]}

    cases = [case("data/seamline", healthy | fault, alert) for alert, fault in faults.items()]
    cases.append(case("other/seamline", healthy | faults["SeamlineStale"], "SeamlineDown"))
    (tmp_path / "cases.yaml").write_text(json.dumps({"rule_files": ["rules.yaml"], "tests": cases}))
    promtool("test", "rules", "cases.yaml", folder=tmp_path)


def test_the_plain_rules_and_the_dashboards_queries_parse(tmp_path):
    rules = [{"record": f"query_{number}", "expr": query} for number, query in enumerate(dashboard_queries())]
    (tmp_path / "queries.yaml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    promtool("check", "rules", "queries.yaml", CHART / "files/alerts.yaml", folder=tmp_path)
