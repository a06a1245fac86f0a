"""Later fits reuse what earlier ones validated and sampled, for as long as it holds."""

import pyarrow as pa

from tests.end_to_end.portfolio import (
    FORMULA,
    assert_matches_pooled_fit,
    create_table,
    write_blocks,
    write_table,
)
from tests.support.cluster import run_cluster


def test_inputs_are_validated_once_for_each_snapshot(tmp_path):
    table, delivery = create_table(), create_table(3000, seed=1)
    delivery = delivery.set_column(1, "region", pa.array(["islands"] * len(delivery)))
    write_blocks(table, tmp_path / "data")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:

        def is_validated(formula, rows):
            document = cluster.client.fit("claims", formula, exposure="exposure").document
            assert_matches_pooled_fit(document, rows, formula)
            return "levels" in [entry["name"] for entry in document["manifest"]["exchanges"]]

        assert is_validated(FORMULA, table)
        assert not is_validated("claims ~ log(age) + C(region, Treatment('west'))", table)
        assert is_validated("claims ~ C(region) + age", table)
        write_table(delivery, tmp_path / "data/w0/claims/new.parquet")
        cluster.client.commit_dataset("claims")
        assert is_validated(FORMULA, pa.concat_tables([table, delivery]))
