"""Under random writes and faults, every message of a Kafka sink is its key's row at the epoch that it names."""

import random
import signal
from types import SimpleNamespace

import pytest

from connectors.test_kafka_sinks import start
from harness import patiently

STEPS, KEYS = 40, 8


def may_be_at(epoch, states):
    """The states whose write may have committed by an epoch, and whose successor's need not have."""
    ends = [state.committed_by for state in states[1:]] + [float("inf")]
    return [state.rows for state, end in zip(states, ends, strict=True) if state.sent_after < epoch < end]


@pytest.mark.parametrize("seed", range(2))
def test_every_message_is_its_keys_row_at_its_epoch(stack, mock, launch, seed):
    cluster, rng = launch(workers=2), random.Random(seed)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, step int)")
    topic = start(stack, cluster, mock, "t")
    states = [SimpleNamespace(rows={}, sent_after=0, committed_by=0)]

    def restart_a_worker():
        cluster.stop(worker := rng.choice(cluster.workers), signal.SIGKILL)
        cluster.revive(worker)

    def bounce_a_broker():
        mock.set_up(broker := rng.randint(1, 3), False)
        mock.set_up(broker, True)

    faults = [restart_a_worker, *[bounce_a_broker, lambda: mock.lead("out", rng.randrange(3), rng.randint(1, 3))] * 2]
    faults = dict(zip(rng.sample(range(STEPS), len(faults)), faults, strict=True))
    for step in range(STEPS):
        written, deleted = rng.sample(range(KEYS), 2)
        write = f"DELETE FROM t WHERE id IN ({written}, {deleted}); INSERT INTO t VALUES ({written}, {step})"
        [[epoch]], last = patiently(cluster.sql, write, "SELECT current_epoch()"), states[-1]
        rows = last.rows | {written: step, deleted: None}
        states.append(SimpleNamespace(rows=rows, sent_after=last.committed_by, committed_by=epoch))
        faults.get(step, topic.poll)()
        if step % 10 == 9:
            topic.await_rows([row for row in rows.items() if row[1] is not None])
    for message in topic.messages:
        allowed = {rows.get(message.key["id"]) for rows in may_be_at(message.epoch, states)}
        assert (message.value and message.value["step"]) in allowed
