"""Writes the Parquet files beside this script. It needs pyarrow.

Arrow cannot write zoned-time.parquet, which is DuckDB's SELECT 1 id, TIMETZ '10:00:00+00' opens.
empty.parquet is Arrow's file of a table without rows.
empty-group.parquet is its file of tables with 5, 0 and 5 rows. In empty-groups.parquet, that file's footer lists
the empty group before, between and after the others.
"""
from datetime import date, datetime, timezone
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq


def write(name, compression, **columns):
    pq.write_table(pa.table(columns), Path(__file__).with_name(name), compression=compression)


write("accounts.parquet", "snappy",
      id=[1, 2**62],
      zip=["007", "12"],
      risk=pa.array([0.1, None], pa.float32()),
      visits=pa.array([4_000_000_000, 1], pa.uint32()),
      opened=[date(2024, 2, 1), None],
      seen=[datetime(2024, 2, 1, 3, 4, tzinfo=timezone.utc), None],
      local=[datetime(2024, 2, 1, 3, 4), None],
      tags=[["a;b", "c"], []])
write("transfers.parquet", "zstd",
      payer=[1], payee=pa.array([2**62], pa.uint64()), amount=[Decimal("12.50")])
write("awkward.parquet", "gzip",
      id=["1", "2"],
      huge=pa.array([1, 2**64 - 1], pa.uint64()),
      place=[{"x": 1}, None])

# 240 MB when decoded, with each text stored once in each row group.
repeated = pa.table({"id": range(2400), "body": ["x" * 100_000] * 2400})
for name, rows in [("long-rows.parquet", 200), ("long-group.parquet", 2400)]:
    pq.write_table(repeated, Path(__file__).with_name(name), compression="zstd", row_group_size=rows)

# 800 MB when decoded, though the mean entry of its dictionary is short.
write("one-long-entry.parquet", "zstd",
      body=[f"note {n}" for n in range(5000)] + ["x" * 20_000] * 40_000)
