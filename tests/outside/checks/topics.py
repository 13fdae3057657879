"""A sink to Kafka sends only what is committed."""


def check(history, verdict):
    seen = {call.epoch: call.progress for op in ("read", "subscribed") for call in history.ok(op) if call.progress}
    undone = {(call.client, call.number) for call in history.all("transferred", committed=False)}
    for call in history.all("messages"):
        for epoch, row in call.messages:
            if call.topic == "transfers_out":
                verdict.check(90, row and tuple(row[:2]) not in undone, call, f"{row} was never committed")
            elif epoch in seen:
                verdict.check(90, row in seen[epoch], call, f"{row} is not a row of epoch {epoch}")
