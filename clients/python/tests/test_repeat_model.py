"""An exhaustive test, without a server, of the repetitions of a failed write of up to four ops."""

import json
import pickle
import unittest
from collections.abc import Iterator, Sequence
from itertools import product
from random import Random

import feeddb
from feeddb._repeat import WriteCall


def generate_splits(indexes: list[int]) -> Iterator[list[list[int]]]:
    """Yield all divisions of indexes into consecutive chunks."""
    yield [indexes]
    for size in range(1, len(indexes)):
        for rest in generate_splits(indexes[size:]):
            yield [indexes[:size], *rest]


class RepeatModel:
    """A caller's ops, and a cluster that applies each op id once, at its first arrival.

    kinds has "i" for an increment and "s" for a set. outcomes has the initials of acknowledged, unknown and refused.
    """

    def __init__(self, kinds: str, outcomes: str, failure_count: int) -> None:
        self.kinds, self.outcomes = kinds, outcomes
        self.ops: list[feeddb.Op] = [
            {"collection": "videos", "id": "v1", "increment": {"views": 1}}
            if kind == "i"
            else {"collection": "videos", "id": "v1", "set": {"state": index}}
            for index, kind in enumerate(kinds)
        ]
        self.applied_indexes: dict[str, int] = {}
        for _ in range(failure_count):
            self.write_ops(range(len(kinds)), outcomes)

    def write_ops(self, indexes: Sequence[int], outcomes: str = "") -> None:
        call = WriteCall(self.ops[index] for index in indexes)
        for index, pending, outcome in zip(indexes, call.pending_ops, outcomes or "a" * len(indexes), strict=True):
            pending.encode_op(0)
            if outcome != "r":
                self.applied_indexes.setdefault(pending.op_id, index)
                pending.may_be_logged, pending.is_acknowledged = True, outcome == "a"
        if outcomes:
            call.store_op_ids(0)
        else:
            call.remove_op_ids()

    def complete_ops(self, random: Random, indexes: list[int], failure_count: int, may_split: bool) -> None:
        """Write ops, with up to failure_count nested failures. After each, repeat all ops or the listed ones."""
        outcomes = "".join(random.choice("au") for _ in indexes)
        if failure_count == 0 or "u" not in outcomes:
            self.write_ops(indexes)
            return
        self.write_ops(indexes, outcomes)
        listed = [index for index, outcome in zip(indexes, outcomes, strict=True) if outcome == "u"]
        repeated = random.choice([indexes, listed])
        for chunk in random.choice(list(generate_splits(repeated))) if may_split else [repeated]:
            self.complete_ops(random, chunk, failure_count - 1, may_split)


class RepeatModelTest(unittest.TestCase):
    def check_repetition(self, model: RepeatModel, chunks: list[list[int]], reused_indexes: list[int]) -> None:
        kinds, outcomes = model.kinds, model.outcomes
        # Both kinds of repetition make the same calls if the listed ops come first, and the next call starts
        # with the op after them.
        ambiguous_index = outcomes.find("a") if "a" not in outcomes.rstrip("a") else -1
        has_refusal = False
        for chunk in chunks:
            try:
                model.write_ops(chunk)
            except feeddb.AmbiguousReuseError:  # The caller skips the chunk.
                self.assertTrue(len(chunks) > 1 and any(outcomes[index] == "a" for index in chunk))
                has_refusal = True
        applied, is_whole = list(model.applied_indexes.values()), sum(map(len, chunks)) == len(kinds)
        self.assertEqual(len(applied), len(set(applied)), applied)
        if has_refusal:
            return
        self.assertEqual(len(applied), len(kinds), applied)
        sets = [index for index, kind in enumerate(kinds) if kind == "s"]
        # A failed call that applied the last set and refused an earlier one has reversed them itself.
        if is_whole and sets and (outcomes[sets[-1]] == "r" or all(outcomes[index] != "r" for index in sets)):
            self.assertEqual([index for index in applied if index in sets][-1], sets[-1])
        for index in reused_indexes:
            if not is_whole and index == ambiguous_index:
                self.assertRaisesRegex(ValueError, "acknowledged", model.write_ops, [index])
            else:
                model.write_ops([index])
                applied.append(index)
            self.assertEqual(list(model.applied_indexes.values()), applied)

    def check_failed_write(self, kinds: str, outcomes: str, failure_count: int) -> None:
        indexes = list(range(len(kinds)))
        listed = [index for index in indexes if outcomes[index] != "a"]
        cases = [(chunks, indexes) for chunks in generate_splits(indexes)]
        cases += [(chunks, [index]) for chunks in generate_splits(listed) for index in indexes]
        for chunks, reused in cases:
            with self.subTest(kinds=kinds, outcomes=outcomes, failures=failure_count, chunks=chunks, reused=reused):
                self.check_repetition(RepeatModel(kinds, outcomes, failure_count), chunks, reused)

    def test_every_repetition_of_up_to_four_ops(self) -> None:
        for op_count, failure_count in [*product((1, 2, 3), (1, 2)), (4, 1)]:
            for kinds, outcomes in product(product("is", repeat=op_count), product("aur", repeat=op_count)):
                if set(outcomes) != {"a"}:
                    self.check_failed_write("".join(kinds), "".join(outcomes), failure_count)

    def test_nested_repetitions_count_once(self) -> None:
        indexes = [0, 1, 2, 3]
        for seed in range(3000):
            random, model, may_split = Random(seed), RepeatModel("iiii", "", 0), seed % 2 == 0
            caller_ids = {index: f"caller-{index}" for index in indexes if random.randrange(5) == 0}
            for index, op_id in caller_ids.items():
                model.ops[index]["op_id"] = op_id
            try:
                model.complete_ops(random, indexes, 3, may_split)
            except ValueError as error:  # An ambiguous chunk was refused.
                self.assertIn("was acknowledged in a failed write", str(error))
                self.assertTrue(may_split, seed)
                self.assertEqual(len(set(model.applied_indexes.values())), len(model.applied_indexes), seed)
                continue
            self.assertCountEqual(model.applied_indexes.values(), indexes, seed)
            try:
                model.write_ops(indexes)
            except feeddb.AmbiguousReuseError:
                self.assertTrue(may_split, seed)
                continue
            expected = [index for index in indexes if index not in caller_ids]
            self.assertEqual(list(model.applied_indexes.values())[4:], expected, seed)
            self.assertEqual({index: op["op_id"] for index, op in enumerate(model.ops) if "op_id" in op}, caller_ids)

    def test_saved_copies_of_one_dictionary_are_refused(self) -> None:
        model = RepeatModel("i", "", 0)
        model.ops *= 3
        model.write_ops(range(3), "urr")
        model.ops = json.loads(json.dumps(model.ops))
        self.assertRaisesRegex(feeddb.AmbiguousReuseError, "save a Batch", model.write_ops, range(3))

    def test_pickled_op_does_not_hold_the_other_ops_of_its_write(self) -> None:
        model = RepeatModel("i" * 1000, "a" + "u" * 999, 1)
        model.write_ops(range(1, 1000), "a" * 998 + "u")
        self.assertLess(len(pickle.dumps(model.ops[-1])), 2000)
