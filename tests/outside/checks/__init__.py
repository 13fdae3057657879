"""Judges a history, and nothing else. Numbers are rows of docs/promises.md; 0 stands for a failure of the checker."""

from . import alerts, answers, changes, epochs, health, lake, rebuilds, scripted, sizes, times, topics, writes
from .verdict import Verdict


def judge(history, is_timed=False):
    verdict = Verdict(is_timed)
    for module in answers, epochs, writes, changes, sizes, rebuilds, health, times, alerts, topics, scripted, lake:
        module.check(history, verdict)
    return verdict
