"""Writes the Parquet files of ParquetTimesTest beside this script. It needs pyspark, duckdb and pyarrow."""
import shutil
import tempfile
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

HERE = Path(__file__).parent

spark = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()
spark.conf.set("spark.sql.session.timeZone", "America/Los_Angeles")
for name, mode, stored_as in [("spark-legacy-int96", "LEGACY", "INT96"),
                              ("spark-legacy-micros", "LEGACY", "TIMESTAMP_MICROS"),
                              ("spark-int96", "CORRECTED", "INT96")]:
    spark.conf.set("spark.sql.parquet.datetimeRebaseModeInWrite", mode)
    spark.conf.set("spark.sql.parquet.int96RebaseModeInWrite", mode)
    spark.conf.set("spark.sql.parquet.outputTimestampType", stored_as)
    with tempfile.TemporaryDirectory() as folder:
        spark.sql("""
            SELECT id, d, t, l, array(d) ds, array(t) ts FROM (
              SELECT id, date(day) d, timestamp(day || 'T12:00:00.5Z') t, to_timestamp_ntz(day) l
              FROM VALUES (1, '0001-01-01'), (2, '1582-10-04'), (3, '1850-06-01'), (4, '9999-12-31') v(id, day))
            """).coalesce(1).write.mode("overwrite").parquet(folder)
        shutil.copy(next(Path(folder).glob("*.parquet")), HERE / f"{name}.parquet")

# With the footer of Spark 2.4, which names no zone. The numbers are the Julian 0001-01-01.
old = pa.table({"id": [1], "d": pa.array([-719164], pa.date32()),
                "t": pa.array([-719164 * 86_400_000], pa.timestamp("ms", "UTC"))})
with pq.ParquetWriter(HERE / "spark-2.parquet", old.schema, store_schema=False) as out:
    out.write_table(old)
    out.add_key_value_metadata({"org.apache.spark.sql.parquet.row.metadata": "{}"})

duckdb.sql(f"""
    COPY (SELECT id, v::DATE d, v::TIMESTAMP l, v::TIMESTAMPTZ t, v::TIMESTAMP_MS ms, v::TIMESTAMP_NS ns
          FROM (VALUES (1, 'infinity'), (2, '-infinity')) x(id, v)) TO '{HERE / "infinite.parquet"}'""")
duckdb.sql(f"""
    COPY (SELECT 1 id, [DATE 'infinity'] ds, [TIMESTAMP '-infinity'] ls, TIME '24:00:00' closes,
          [TIME '24:00:00'] AS hours) TO '{HERE / "out-of-range.parquet"}'""")
