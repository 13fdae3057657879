"""A check of the promises from outside, which shares no code with the engine.

Clients (`load`) append what they send and get to a history, while a `nemesis` fails the `nodes`. Afterwards `checks`
judges the history alone, by the row numbers of docs/promises.md. See journal/outside-check.md.
"""
