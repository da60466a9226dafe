"""Tests of saving and loading a batch."""

import json
import pickle
import unittest
from contextlib import suppress
from random import Random

import feeddb

OP = '{"id": "]}\\"猫", "op_id": "a", "set": {"extra": [1.50, 1e3, ' + "9" * 5000 + ', {"ops": []}]}}'
SAVED = f' {{"ops" : [ {OP} ,\n{OP}], "visibility": "eventual"}} '


class BatchTest(unittest.TestCase):
    def test_loaded_ops_keep_their_text(self) -> None:
        batch = pickle.loads(pickle.dumps(feeddb.Batch.from_json(SAVED.encode())))
        self.assertEqual(batch.to_json(), f'{{"visibility":"eventual","ops":[{OP},{OP}]}}')

    def test_loading_refuses_what_is_not_a_saved_batch(self) -> None:
        for text, expected in [
            ('{"ops": [{"collection": "videos", "id": "v1", "delete": true}]}', r"ops\[0\] has no op_id"),
            ('{"ops": [null]}', r"ops\[0\] has no op_id"),
            ('{"ops": [], "after": "1"}', "not a saved batch"),
            ('{"ops": [], "visibility": 1}', "not a saved batch"),
            ("[]", "not a saved batch"),
        ]:
            self.assertRaisesRegex(ValueError, expected, feeddb.Batch.from_json, text)

    def test_mutated_text_is_refused_or_keeps_its_meaning(self) -> None:
        random, loaded_count = Random(0), 0
        for _ in range(20_000):
            characters = list(SAVED.replace("9" * 5000, "9"))
            for _ in range(random.randint(1, 3)):
                characters[random.randrange(len(characters))] = random.choice([*'{}[]",: \\1', ""])
            with suppress(ValueError):
                saved = feeddb.Batch.from_json("".join(characters)).to_json()
                self.assertEqual(json.loads(saved), json.loads("".join(characters)))
                loaded_count += 1
        self.assertGreater(loaded_count, 100)
