"""Writes the Parquet files of ParquetFooterTest beside this script. It needs pandas, pyarrow, fastparquet and polars."""
import shutil
import tempfile
from datetime import timedelta
from pathlib import Path

import pandas as pd
import polars as pl

HERE = Path(__file__).parent

accounts = pd.DataFrame({"id": [10, 20, 30], "rank": [30, 10, 20]}).set_index("id")
accounts.to_parquet(HERE / "range-index.parquet")
accounts.to_parquet(HERE / "range-index-fastparquet.parquet", engine="fastparquet")
accounts.reset_index().to_parquet(HERE / "unnamed-range-index.parquet")
accounts.rename_axis("kunde").rename(columns={"rank": "ort"}).to_parquet(HERE / "stored-index.parquet", index=True)
with tempfile.TemporaryDirectory() as parts:
    accounts.assign(part=[1, 2, 2]).to_parquet(parts, partition_cols=["part"])
    shutil.copy(next(Path(parts).glob("part=2/*")), HERE / "range-index-of-a-part.parquet")

night = pd.Timestamp("2024-01-01 00:30", tz="Europe/Berlin")
times = pd.DataFrame({"id": [1], "at": [night], "took": [pd.Timedelta(seconds=90.5)]})
times.to_parquet(HERE / "zones.parquet")
times.to_parquet(HERE / "zones-fastparquet.parquet", engine="fastparquet")
pl.from_pandas(times).write_parquet(HERE / "zones-polars.parquet")
pl.DataFrame({"id": [1], "at": [[night.to_pydatetime()]], "took": [[timedelta(milliseconds=-5)]]}).cast(
    {"at": pl.List(pl.Datetime("us", "Europe/Berlin"))}).write_parquet(HERE / "zones-in-lists.parquet")
pd.DataFrame({"id": [1], "at": [pd.Timestamp("2024-01-01 00:30+05:30")]}).to_parquet(HERE / "offset.parquet")
pd.DataFrame({"id": [1], "month": pd.period_range("2024-01", periods=1, freq="M")}).to_parquet(HERE / "period.parquet")
pd.DataFrame({"id": [1, 2], "x": pd.array([2.0**31, 0.1], "float32")}).to_parquet(HERE / "float32.parquet")
