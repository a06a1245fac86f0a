import json

from fewround.client.documents import parse_result


def test_large_result_is_parsed_as_a_small_one_is():
    for size in (2, 300):
        covariance = [[(row + 1) / (column + 7) for column in range(size)] for row in range(size)]
        document = {"status": "complete", "row_count": 2**40, "name": "é", "covariance": covariance}
        assert parse_result(json.dumps(document).encode()) == document
