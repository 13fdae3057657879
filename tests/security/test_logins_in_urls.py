"""A password in the address of a store or a log is refused, and is neither shown nor stored."""

import base64
import json
import os
import urllib.request

import pytest

from harness import patiently, seamline, until
from harness.fake_s3 import FakeS3
from harness.releases import release_of_format_30

LOGIN = "alice:hunter2@"


@pytest.mark.parametrize(
    "command",
    [
        "up --port 0 --meta etcd://{login}{etcd}/c",
        "up --port 0 --meta etcds://{etcd},{login}{etcd}/c",
        "up --port 0 --meta {login}{etcd}",
        "up --port 0 --store s3://{login}bucket/c --meta etcd://{etcd}/c",
        "up --port 0 --external s3://alice:hunter2/more@bucket/lake",
        "worker --port 0 --name w --dir w --store store --meta etcd://{login}{etcd}/c",
        "coordinator --port 0 --name c --dir c --store store --peer-advertise {login}{etcd}",
        "init --store s3://{login}bucket/c",
        "backup --to s3://{login}bucket/c",
        "restore --from s3://{login}bucket/c",
        "restore --from backups --meta etcd://{login}{etcd}/c",
        "rebuild-log --store store --meta etcd://{login}{etcd}/c",
        "init --store s3://bucket/with-a-login-in-the-endpoint",
    ],
)
def test_a_login_in_an_address_is_refused_before_anything_is_written(stack, tmp_path, command):
    s3 = stack.enter_context(FakeS3())
    environment = os.environ | s3.flags()["environment"]
    if "endpoint" in command:
        environment["AWS_ENDPOINT"] = s3.endpoint.replace("//", f"//{LOGIN}")
    arguments = command.format(login=LOGIN, etcd=f"127.0.0.1:{s3.etcd_port}").split()
    outcome = seamline(*arguments, cwd=tmp_path, env=environment, timeout=20)
    assert outcome.returncode == 1 and "takes no user name or password" in outcome.stderr
    assert "hunter2" not in outcome.stdout + outcome.stderr
    assert not s3.objects and not any(tmp_path.iterdir())


def admit_at_another_endpoint(cluster, s3, name):
    """That has the leader record its own endpoint, as a source would."""
    newcomer = cluster.start_newcomer(name, {"AWS_ENDPOINT": s3.endpoint.replace("127.0.0.1", "localhost")})
    query = f"SELECT * FROM seamline.nodes WHERE name = '{name}' AND state = 'active'"
    until(lambda: patiently(cluster.sql, query), f"{name} is active")
    newcomer.process.terminate()
    newcomer.process.wait()


def test_a_store_that_was_given_logins_opens_without_them_and_forgets_them(stack, launch):
    s3 = stack.enter_context(FakeS3())
    flags = s3.flags()
    environment = flags["environment"] | {"AWS_ENDPOINT": s3.endpoint.replace("//", f"//{LOGIN}")}
    with release_of_format_30():
        cluster = launch(
            workers=1, **flags | {"meta": flags["meta"].replace("//", f"//{LOGIN}"), "environment": environment}
        )
        cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
        admit_at_another_endpoint(cluster, s3, "first")
        cluster.kill()

    def leaks():
        return {key.split("/")[1] for key, (data, _) in s3.objects.copy().items() if b"hunter2" in data}

    assert leaks() == {"proofs", "aliases"}
    fingerprints = s3.keys("cluster/aliases/")
    cluster.flags["meta"], cluster.environment["AWS_ENDPOINT"] = flags["meta"], s3.endpoint
    cluster.wipe_node_folders()

    # A rebuild refuses any log but the one that the leader had.
    deletion = json.dumps({"key": base64.b64encode(b"/cluster/commit").decode()}).encode()
    urllib.request.urlopen(f"http://127.0.0.1:{s3.etcd_port}/v3/kv/deleterange", deletion)
    rebuild = seamline("rebuild-log", "--store", flags["store"], "--meta", flags["meta"], env=cluster.environment)
    assert rebuild.returncode == 0, rebuild.stderr
    cluster.start()
    assert patiently(cluster.sql, "FLUSH", "SELECT * FROM t") == [(1,)]
    admit_at_another_endpoint(cluster, s3, "second")
    until(lambda: not leaks(), "the password is gone")
    assert s3.keys("cluster/aliases/") == fingerprints, "a copy would have a fingerprint of its own"
