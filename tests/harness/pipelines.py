"""Pipelines that pause between their statements. They use libpq itself, as psycopg can't always leave a failed one."""

from psycopg import pq


def answer(result):
    """The tag and the sorted rows in one of libpq's results."""
    rows = [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return result.command_status, sorted(rows, key=repr)


def pipeline(connection, statements, pauses):
    """Each statement's `answer`, or else the SQLSTATE of the first error.
    `pauses` has the function to call once the statement at a place has been answered."""
    link, results = connection.pgconn, []

    def receive(count):
        link.flush()
        while len(results) < count:
            assert link.status == pq.ConnStatus.OK
            results.extend(filter(None, [link.get_result()]))

    link.enter_pipeline_mode()
    for place, statement in enumerate(statements):
        link.send_query_params(statement.encode(), None)
        if place in pauses:
            link.send_flush_request()
            receive(place + 1)
            pauses[place]()
    link.pipeline_sync()
    while not results or results[-1].status != pq.ExecStatus.PIPELINE_SYNC:
        receive(len(results) + 1)
    link.exit_pipeline_mode()
    errors = [sqlstate.decode() for it in results if (sqlstate := it.error_field(pq.DiagnosticField.SQLSTATE))]
    return errors[0] if errors else [answer(it) for it in results[:-1]]
