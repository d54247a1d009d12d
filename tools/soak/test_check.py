"""The soak checker must notice planted growth. Run: python3 -m unittest discover tools/soak"""

import unittest
from collections.abc import Callable, Iterator

import check

DURATION_NS = 30 * check.MINUTE_NS


def samples(column: str, at_minute: Callable[[float], float]) -> list[check.Row]:
    fixed = {"node": "north.log", "endpoint": "north.log/0", "pid": "7"}
    return [
        {**fixed, "time_ns": str(t), column: str(int(at_minute(t / check.MINUTE_NS) * check.MIB))}
        for t in range(0, DURATION_NS, 2 * 10**9)
    ]


def held(findings: Iterator[check.Finding]) -> bool:
    (only,) = findings
    return only[0]


class CheckTest(unittest.TestCase):
    def test_memory_may_warm_up_but_not_leak(self) -> None:
        def judge(at_minute: Callable[[float], float]) -> bool:
            return held(check.memory(samples("resident_bytes", at_minute), DURATION_NS))

        self.assertTrue(judge(lambda minute: 100 + 50 * min(minute, 3)))
        self.assertFalse(judge(lambda minute: 100 + 1.5 * minute))
        self.assertFalse(judge(lambda minute: 100 + 40 * (minute // 10)))

    def test_disk_may_saw_but_not_grow(self) -> None:
        def judge(at_minute: Callable[[float], float]) -> bool:
            return held(check.disk(samples("data_bytes", at_minute), DURATION_NS))

        self.assertTrue(judge(lambda minute: 100 + 60 * (minute % 1)))
        self.assertFalse(judge(lambda minute: 100 + 4 * minute))

    def test_trimming_must_go_on(self) -> None:
        def judge(at_minute: Callable[[float], float]) -> bool:
            return held(check.trimming(samples("first_position", at_minute), DURATION_NS))

        self.assertTrue(judge(lambda minute: minute))
        self.assertFalse(judge(lambda minute: min(minute, 15)))
