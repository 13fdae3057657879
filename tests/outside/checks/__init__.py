"""Judges a history, and nothing else. Numbers are rows of docs/promises.md; 0 stands for a failure of the checker."""

from . import answers, changes, epochs, health, writes
from .verdict import Verdict


def judge(history):
    verdict = Verdict()
    for module in answers, epochs, writes, changes, health:
        module.check(history, verdict)
    return verdict
