from tests.support.manual import check_examples


def test_example_prints_what_the_manual_shows(tmp_path):
    check_examples(["scoring.md"], tmp_path)
