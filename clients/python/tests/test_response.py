"""Tests of the decoding of responses."""

import unittest
from decimal import Decimal
from unittest import mock

from feeddb._response import read_response


class ResponseTest(unittest.TestCase):
    def test_integer_beyond_the_digit_limit_is_a_decimal(self) -> None:
        response = mock.Mock(status=200, getheader=lambda _, default=None: default)
        response.read.return_value = b'{"extra": %b}' % (b"7" * 5000)
        self.assertEqual(read_response(response).body, {"extra": Decimal("7" * 5000)})
